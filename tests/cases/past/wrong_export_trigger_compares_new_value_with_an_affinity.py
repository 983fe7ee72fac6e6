"""In an export, a trigger that compares NEW of a retyped column with a text column picks other rows."""

# C3. In SQLite NEW and OLD have no affinity, so the text column's applies. The conversion brings a
# numeric one. The control's column is an INTEGER from the start.

import sqlite3
import sys
from contextlib import closing

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
RETYPE = "" if CONTROL else "ALTER TABLE jobs ALTER COLUMN code TO code INTEGER;"
TABLES = f"""CREATE TABLE jobs(id INTEGER PRIMARY KEY, code {"INTEGER" if CONTROL else "TEXT"});
CREATE TABLE parts(code TEXT);"""
TRIGGER = (
    "CREATE TRIGGER a AFTER INSERT ON jobs BEGIN DELETE FROM parts WHERE code = NEW.code; END;"
)
WRITE, READ = "INSERT INTO jobs VALUES (2, 7)", "SELECT code FROM parts"

with workspace(TABLES) as w:
    w.write("INSERT INTO jobs VALUES (1, '5')", "INSERT INTO parts VALUES ('7'), ('007')")
    w.publish(RETYPE + TRIGGER)
    w.upgrade()
    with closing(sqlite3.connect(w.export())) as file:
        file.execute(WRITE)
        got = [list(row) for row in file.execute(READ)]
    w.write(WRITE, version=2)
    home = w.rows(READ, 2)
    finish(got == home, f"the trigger left {home} at the home, and {got} in the export")
