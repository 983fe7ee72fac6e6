"""--without-release is refused if the release used a temporary table."""

import sys

from harness import Failure, finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT, state TEXT);"

RELEASE = """
CREATE TEMP TABLE doomed AS SELECT id FROM jobs WHERE state = 'old';
DELETE FROM jobs WHERE id IN doomed;
DROP TABLE doomed;
"""

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '7', 'old'), (2, '8', 'new')")
    before = w.moment()
    w.publish("DELETE FROM jobs WHERE state = 'old';" if CONTROL else RELEASE)
    w.upgrade()
    try:
        w.restore(before, without_releases=[2])
    except Failure as failure:
        finish(False, f"expected a restore, got {str(failure)[:130]}")
    got = w.rows("SELECT id FROM jobs")
    finish(got == [[1], [2]], f"expected both jobs, got {got}")
