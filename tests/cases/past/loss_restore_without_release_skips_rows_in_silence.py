"""`db restore --without-release` silently skips rows that break a new table's constraint."""

# C5. support.md: "If the rows break a constraint that a later release added, the restore names
# that release and changes nothing." The control's new table has no NOT NULL.

import sys

from harness import cluster, finish, now

FIRST = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title);"
SECOND = "DROP TABLE jobs; CREATE TABLE jobs(id INTEGER PRIMARY KEY, title NOT NULL);"
CONTROL = SECOND.replace(" NOT NULL", "")
READ = "SELECT id FROM jobs"

with cluster() as c:
    c.publish("field", 1, FIRST)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL), (2, 'Pump')")
    moment = now()
    second = CONTROL if "--control" in sys.argv else SECOND
    c.manage("PUT", "apps/field/versions/2", {"sql": second})
    done = c.cli("db", "restore", "acme", moment, "--without-release", 2)
    said = " ".join((done.stderr.partition("\n")[2] + done.stdout).split())
    wanted, got = [[1], [2]], c.rows("acme", READ)
    finish(
        got == wanted or (done.returncode != 0 and "release 2" in said),
        f"expected {wanted} or a refusal that names release 2, got {got} and {said!r}",
    )
