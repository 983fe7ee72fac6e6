"""A plain restore is refused across a converting rebuild that empties its old or its new table on the way."""

# No row is lost. The control has neither DELETE.

import sys

from harness import Failure, finish
from schemas_kit import Workspace, workspace

NEW = "(id INTEGER PRIMARY KEY, cost INT NOT NULL)"
WAYS = {
    "old": f"""ALTER TABLE jobs RENAME TO old_jobs; CREATE TABLE jobs{NEW};
        INSERT INTO jobs SELECT id, cost * 100 FROM old_jobs; DELETE FROM old_jobs; DROP TABLE old_jobs;""",
    "new": f"""CREATE TABLE IF NOT EXISTS new_jobs{NEW}; DELETE FROM new_jobs;
        INSERT INTO new_jobs SELECT id, cost * 100 FROM jobs; DROP TABLE jobs;
        ALTER TABLE new_jobs RENAME TO jobs;""",
}

with workspace() as first:
    wrong = []
    for name, way in WAYS.items():
        w = Workspace(first.c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INT);", name)
        w.write("INSERT INTO jobs VALUES (1, 4), (2, 5)")
        then = w.moment()
        if "--control" in sys.argv:
            way = way.replace(f"DELETE FROM {name}_jobs;", "")
        w.publish(way, retire_before=2)
        w.write("DELETE FROM jobs WHERE id = 1")
        try:
            w.restore(then)
        except Failure as failure:
            wrong.append(f"{name}: {failure}")
            continue
        assert w.rows("SELECT cost FROM jobs") == [[400], [500]]
    finish(not wrong, f"expected each job back, got {wrong}")
