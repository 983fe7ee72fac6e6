"""After a column is retyped by way of a spare column, newer clients miss older ones' values."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);"

BY_A_SPARE = """
ALTER TABLE jobs ADD spare TEXT;
UPDATE jobs SET spare = cost;
ALTER TABLE jobs DROP cost;
ALTER TABLE jobs ADD cost INTEGER;
UPDATE jobs SET cost = spare;
ALTER TABLE jobs DROP spare;
"""

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '7')")
    w.publish_or_pass(
        "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER" if CONTROL else BY_A_SPARE
    )
    w.write("UPDATE jobs SET cost = '9'", "INSERT INTO jobs VALUES (2, '8')", version=1)
    got = w.rows("SELECT cost + 0 FROM jobs", 2)
    finish(got == [[9], [8]], f"expected version 2 to see the costs 9 and 8, got {got}")
