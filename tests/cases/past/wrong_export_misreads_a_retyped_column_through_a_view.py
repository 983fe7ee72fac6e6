"""In an export, a view over a view, or a quoted number, finds other rows of a retyped column."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT, state TEXT);"

RETYPE = "" if CONTROL else "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;"
VIEWS = """
CREATE VIEW costs AS SELECT id, cost FROM jobs;
CREATE VIEW cheap AS SELECT id FROM costs WHERE cost < 9;
CREATE VIEW seven AS SELECT id FROM jobs WHERE cost = '7';
CREATE VIEW marked AS SELECT CASE cost WHEN 7 THEN id END FROM jobs;
CREATE VIEW sorted AS SELECT id, cost AS price FROM jobs ORDER BY price;
"""

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '7', ''), (2, '10', '')")
    w.publish(RETYPE + VIEWS)
    reads = [f"SELECT * FROM {view}" for view in ("cheap", "seven", "marked", "sorted")]
    home, got = [w.rows(sql, 2) for sql in reads], [w.exported(sql) for sql in reads]
    finish(got == home, f"expected {home}, as at the home, got {got}")
