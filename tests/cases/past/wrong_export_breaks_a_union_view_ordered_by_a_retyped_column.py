"""In an export, a UNION view that is ordered by a retyped column can't be read at all."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT, state TEXT);"

RETYPE = "" if CONTROL else "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;"
VIEW = """CREATE VIEW listed AS SELECT id, cost FROM jobs WHERE state = 'open'
UNION ALL SELECT id, cost FROM jobs WHERE state = 'late' ORDER BY cost;"""

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '7', 'open'), (2, '8', 'late')")
    w.publish(RETYPE + VIEW)
    home, got = w.rows("SELECT id FROM listed", 2), w.exported("SELECT id FROM listed")
    finish(got == home, f"expected {home}, as at the home, got {got}")
