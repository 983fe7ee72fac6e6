"""A restore isn't refused across a release that deleted a table's last row and then inserted another."""

# C5. The new row takes the deleted one's id. The control deletes the first row.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv
RELEASE = f"DELETE FROM jobs WHERE id = {1 if CONTROL else 2}; INSERT INTO jobs(title) VALUES ('Welcome');"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'boiler'), (2, 'roof')")
    then = now()
    c.manage("PUT", "apps/field/versions/2", {"sql": RELEASE})
    c.rows("acme", "INSERT INTO jobs VALUES (9, 'later')")
    done = c.cli("db", "restore", "acme", then)
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    is_refused, rows = "CONFLICT" in said, c.rows("acme", "SELECT * FROM jobs")
    finish(is_refused or [2, "roof"] in rows, f"got {rows}, and the restore said {said[:170]!r}")
