"""A restore across a backfill is refused if another table of that release has a random default."""

import sys

from harness import Failure, finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);"

DEFAULT = "''" if CONTROL else "(lower(hex(randomblob(16))))"
RELEASE = f"""
CREATE TABLE invites(token TEXT PRIMARY KEY DEFAULT {DEFAULT});
ALTER TABLE jobs ADD cents INTEGER;
UPDATE jobs SET cents = cost * 100;
"""

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '7'), (2, '8')")
    before = w.moment()
    w.write("DELETE FROM jobs WHERE id = 2")
    w.publish(RELEASE)
    w.upgrade()
    try:
        w.restore(before)
    except Failure as failure:
        finish(False, f"expected a restore, got {str(failure)[:220]}")
    got = w.rows("SELECT cents FROM jobs")
    finish(got == [[700], [800]], f"expected both jobs, got {got}")
