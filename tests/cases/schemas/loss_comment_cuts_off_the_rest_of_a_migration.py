"""A comment of prose is taken for a down marker, and the rest of the migration is dropped in silence."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);"

NOTE = "-- deposits" if CONTROL else "-- Migrate: down payments are a tenth of the cost"
RELEASE = f"""
ALTER TABLE jobs ADD deposit INTEGER;
{NOTE}
UPDATE jobs SET deposit = cost / 10;
"""

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '70')")
    w.publish_or_pass(RELEASE)
    got = w.rows("SELECT deposit FROM jobs", 2)
    finish(got == [[7]], f"expected the deposit 7, as in SQLite, got {got}")
