"""An export has views with windows, JSON or a join in brackets, and a RAISE, as its home does."""

import sqlite3
import sys
from contextlib import closing

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
TYPES = "cost INTEGER, code TEXT COLLATE NOCASE" if CONTROL else "cost TEXT, code"
RETYPE = """ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;
    ALTER TABLE jobs ALTER COLUMN code TO code TEXT COLLATE NOCASE;"""
VIEWS = {
    "window": "SELECT site, max(code), rank() OVER (ORDER BY site) FROM jobs GROUP BY site",
    "nested": "SELECT json_object('a', CASE code WHEN 'ab' THEN json('[1]') END) FROM jobs",
    "joined": "SELECT j.id FROM (jobs j JOIN sites s USING (site)) x WHERE j.cost > 10",
}
GUARD = """CREATE TRIGGER guard BEFORE INSERT ON sites BEGIN
    SELECT RAISE(ABORT, 'too dear: ' || j.id) FROM jobs j WHERE j.cost > 1000; END;"""

first = f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, site, {TYPES}); CREATE TABLE sites(site);"
with workspace(first) as w:
    w.write("INSERT INTO jobs VALUES (1, 1, '007', 5), (2, 1, '50', 'ab')")
    w.write("INSERT INTO sites VALUES (1)")
    second = "".join(f"CREATE VIEW v_{name} AS {sql};" for name, sql in VIEWS.items())
    second += GUARD * (sqlite3.sqlite_version_info >= (3, 47))
    w.publish(RETYPE * (not CONTROL) + second)
    w.upgrade()
    wrong = []
    with closing(sqlite3.connect(w.export())) as file:
        for sql in [*(f"SELECT * FROM v_{name}" for name in VIEWS), "INSERT INTO sites VALUES (2)"]:
            try:
                got: object = [list(row) for row in file.execute(sql)]
            except sqlite3.Error as error:
                got = str(error)
            if got != (home := w.rows(sql, 2)):
                wrong.append(f"{sql}: home {home}, export {got}")
    finish(not wrong, "\n".join([f"in SQLite {sqlite3.sqlite_version}", *wrong]))
