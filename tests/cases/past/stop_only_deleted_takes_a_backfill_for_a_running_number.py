"""`--only-deleted` is refused across a backfill that reads only each row's own values, and blames the release."""

# Each names its table a second time. The control doesn't.

import sys

from harness import Failure, finish
from schemas_kit import Workspace, workspace

WAYS = {
    "in": "UPDATE jobs SET cents = cost * 100 WHERE id IN (SELECT id FROM jobs WHERE cost > 0);",
    "from": """UPDATE jobs SET cents = x.cents
        FROM (SELECT id, cost * 100 AS cents FROM jobs) x WHERE x.id = jobs.id;""",
    "scratch": """CREATE TEMP TABLE m AS SELECT id, cost * 100 AS cents FROM jobs;
        UPDATE jobs SET cents = (SELECT cents FROM m WHERE m.id = jobs.id); DROP TABLE m;""",
}
if "--control" in sys.argv:
    WAYS = {"plain": "UPDATE jobs SET cents = cost * 100;"}

with workspace() as first:
    wrong = []
    for name, way in WAYS.items():
        w = Workspace(first.c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INT);", name)
        w.write("INSERT INTO jobs VALUES (1, 4), (2, 5)")
        then = w.moment()
        w.write("DELETE FROM jobs WHERE id = 1")
        w.publish("ALTER TABLE jobs ADD cents INT;" + way)
        w.upgrade()
        try:
            w.restore(then, only_deleted=True)
        except Failure as failure:
            wrong.append(f"{name}: {failure}")
            continue
        assert w.rows("SELECT cents FROM jobs") == [[400], [500]]
    finish(not wrong, f"expected each job back, got {wrong}")
