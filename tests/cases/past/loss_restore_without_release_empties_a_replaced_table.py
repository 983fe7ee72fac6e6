"""`db restore --without-release` deletes every row of a table whose old one the release kept."""

# C5. The release rebuilds jobs, spoils the costs, and keeps the old table as a backup. The
# control drops the old table.

import sys

from harness import cluster, finish, now

FIRST = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost);"
SECOND = """
CREATE TABLE new_jobs(id INTEGER PRIMARY KEY, cost);
INSERT INTO new_jobs SELECT id, 0 FROM jobs;
ALTER TABLE jobs RENAME TO jobs_backup;
ALTER TABLE new_jobs RENAME TO jobs;
"""
CONTROL = SECOND.replace("ALTER TABLE jobs RENAME TO jobs_backup", "DROP TABLE jobs")
READ = "SELECT * FROM jobs"

with cluster() as c:
    c.publish("field", 1, FIRST)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 5), (2, 6)")
    moment = now()
    second = CONTROL if "--control" in sys.argv else SECOND
    c.manage("PUT", "apps/field/versions/2", {"sql": second, "retire_before": 2})
    done = c.cli("db", "restore", "acme", moment, "--without-release", 2)
    said = " ".join((done.stderr.partition("\n")[2] + done.stdout).split())
    wanted, got = [[1, 5], [2, 6]], c.rows("acme", READ)
    finish(
        got == wanted or (done.returncode != 0 and "release 2" in said),
        f"expected {wanted} or a refusal that names release 2, got {got} and {said!r}",
    )
