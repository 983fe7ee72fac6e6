"""A restore replays a release that deleted an R*Tree's rows, and says that all is as it was."""

# C5. The control's release leaves the R*Tree alone.

import sys

from harness import cluster, finish, now

FIRST = "CREATE VIRTUAL TABLE areas USING rtree(id, x0, x1); CREATE TABLE plain(id, x0, x1);"
SECOND = "DELETE FROM areas;"
CONTROL = "DELETE FROM plain;"
READ = "SELECT id FROM areas"

with cluster() as c:
    c.publish("field", 1, FIRST)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO areas VALUES (1, 1, 2)")
    moment = now()
    second = CONTROL if "--control" in sys.argv else SECOND
    c.manage("PUT", "apps/field/versions/2", {"sql": second})
    done = c.cli("db", "restore", "acme", moment)
    said = " ".join((done.stderr.partition("\n")[2] + done.stdout).split())
    wanted, got = [[1]], c.rows("acme", READ)
    finish(
        got == wanted or (done.returncode != 0 and "release 2" in said),
        f"expected {wanted} or a refusal that names release 2, got {got} and {said!r}",
    )
