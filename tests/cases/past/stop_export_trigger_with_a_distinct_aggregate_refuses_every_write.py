"""In an export, a trigger that selects DISTINCT a retyped column beside an aggregate fails every write."""

# C3. The DISTINCT becomes a GROUP BY of all results, and SQLite checks a trigger only when it fires.
# A window function in brackets does the same. The control has no retype.

import sqlite3
import sys
from contextlib import closing

from harness import finish
from schemas_kit import workspace

RETYPE = "" if "--control" in sys.argv else "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;"
TRIGGERS = """
CREATE TRIGGER a AFTER INSERT ON jobs BEGIN
  INSERT INTO log SELECT DISTINCT cost, max(id) FROM jobs; END;
CREATE TRIGGER b AFTER DELETE ON jobs BEGIN
  INSERT INTO log SELECT DISTINCT cost, round(avg(id) OVER (PARTITION BY cost)) FROM jobs; END;"""

with workspace(
    "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT); CREATE TABLE log(a, b);"
) as w:
    w.write("INSERT INTO jobs VALUES (1, '7')")
    w.publish(RETYPE + TRIGGERS)
    w.upgrade()
    refused = []
    with closing(sqlite3.connect(w.export())) as file:
        for sql in ("INSERT INTO jobs VALUES (2, 50)", "DELETE FROM jobs WHERE id = 1"):
            w.write(sql, version=2)
            try:
                file.execute(sql)
            except sqlite3.Error as error:
                refused.append(f"{sql}: {error}")
    finish(not refused, "\n".join(refused) or "the export takes the writes that the home takes")
