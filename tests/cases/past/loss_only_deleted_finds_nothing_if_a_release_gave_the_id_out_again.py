"""`--only-deleted` says there is nothing to put back, if a release deleted a last row and inserted another."""

# C5. It is neither refused nor counted as left out. The control deletes the first row.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'boiler'), (2, 'roof')")
    then, gone = now(), 1 if CONTROL else 2
    sql = f"DELETE FROM jobs WHERE id = {gone}; INSERT INTO jobs(title) VALUES ('Welcome');"
    c.publish("field", 2, sql)
    done = c.cli("db", "restore", "acme", then, "--only-deleted")
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    finish("CONFLICT" in said or "left out" in said, f"it said {said[:260]!r}")
