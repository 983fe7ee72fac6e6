"""`--only-deleted` is refused across a release that reads a table twice, though no living row bears on the lost one."""

from harness import Failure, finish
from schemas_kit import Workspace, rebuild, workspace

JOBS = "(id INTEGER PRIMARY KEY, parent INT, cost INT, n INT)"
SCHEMA = f"""CREATE TABLE jobs{JOBS}; CREATE TABLE audit(job);
    CREATE TRIGGER watch AFTER UPDATE ON jobs BEGIN DELETE FROM audit WHERE job = 0; END;"""
# A release, and what it gives the deleted job.
WAYS = {
    "children": ("UPDATE jobs SET n = (SELECT count(*) FROM jobs o WHERE o.parent = jobs.id);", 0),
    "rebuild": (rebuild("jobs", JOBS, "id, parent, cost, n", "id, parent, cost, cost * 100"), 400),
    "trigger": ("UPDATE jobs SET n = cost;", 4),
}

with workspace() as first:
    wrong = []
    for name, (release, value) in WAYS.items():
        w = Workspace(first.c, SCHEMA, name)
        w.write("INSERT INTO jobs(id, parent, cost) VALUES (1, NULL, 4), (2, NULL, 5), (3, 2, 6)")
        then = w.moment()
        w.write("DELETE FROM jobs WHERE id = 1")
        w.publish(release, retire_before=2)
        w.upgrade()
        try:
            w.restore(then, only_deleted=True)
        except Failure as failure:
            wrong.append(f"{name}: {failure}")
            continue
        assert w.rows("SELECT n FROM jobs WHERE id = 1") == [[value]]
    finish(not wrong, f"expected the job back, got {wrong}")
