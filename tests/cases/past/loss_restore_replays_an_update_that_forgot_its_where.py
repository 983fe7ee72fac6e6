"""A restore across `UPDATE jobs SET state = 'done'` succeeds and keeps the damage, if jobs had two states."""

# C5. 'open' becomes equal to a value that is left as it was. The control has a third state.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv
THIRD = "'late'" if CONTROL else "'open'"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT);")
    c.create("acme", "field")
    for sql in [f"INSERT INTO jobs VALUES (1, 'open'), (2, 'done'), (3, {THIRD})"]:
        c.rows("acme", sql)
    then = now()
    c.manage("PUT", "apps/field/versions/2", {"sql": "UPDATE jobs SET state = 'done';"})
    c.rows("acme", "INSERT INTO jobs VALUES (4, 'open')")
    done = c.cli("db", "restore", "acme", then)
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    is_refused, rows = "CONFLICT" in said, c.rows("acme", "SELECT * FROM jobs")
    finish(is_refused or rows[0] == [1, "open"], f"got {rows}, and the restore said {said[:170]!r}")
