"""`db restore --without-release` fails if that release also makes a virtual table."""

# C5. The release wipes the titles, so a plain restore is refused and advises this very option.
# The control's release makes no virtual table.

import sys

from harness import cluster, finish, now

FIRST = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title);"
SECOND = "UPDATE jobs SET title = NULL; CREATE VIRTUAL TABLE notes USING fts5(body);"
CONTROL = "UPDATE jobs SET title = NULL;"
READ = "SELECT title FROM jobs"

with cluster() as c:
    c.publish("field", 1, FIRST)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'Pump')")
    moment = now()
    second = CONTROL if "--control" in sys.argv else SECOND
    c.manage("PUT", "apps/field/versions/2", {"sql": second})
    done = c.cli("db", "restore", "acme", moment, "--without-release", 2)
    said = " ".join((done.stderr.partition("\n")[2] + done.stdout).split())
    wanted, got = [["Pump"]], c.rows("acme", READ)
    finish(
        got == wanted,
        f"expected {wanted}, got {got} and {said!r}",
    )
