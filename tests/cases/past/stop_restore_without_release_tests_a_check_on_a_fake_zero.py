"""--without-release refuses good rows if a replaced table has a CHECK on a virtual column."""

import sys

from harness import Failure, finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);"

KIND = "STORED" if CONTROL else "VIRTUAL"
RELEASE = f"""
DROP TABLE jobs;
CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT,
    size AS (length(cost)) {KIND} CHECK (size > 0));
"""

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '7')")
    before = w.moment()
    w.publish(RELEASE, retire_before=2)
    w.upgrade()
    try:
        w.restore(before, without_releases=[2])
    except Failure as failure:
        finish(False, f"expected a restore, got {str(failure)[:160]}")
    got = w.rows("SELECT * FROM jobs")
    finish(got == [[1, "7", 1]], f"expected the job, got {got}")
