"""`--table` can't bring back an own table with an index, once that table has been renamed."""

# C5, E2. The renamed table still has the index's name. A refusal must say so. The control has none.

import sys

from harness import cluster, finish, now

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title)")
    if "--control" not in sys.argv:
        c.rows("acme", "CREATE INDEX by_title ON jobs(title)")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'boiler')")
    then = now()
    c.rows("acme", "ALTER TABLE jobs RENAME TO jobs_old")
    done = c.cli("db", "restore", "acme", then, "--table", "jobs")
    said = (done.stdout.strip() or done.stderr.strip()).splitlines()[-1]
    finish("BAD_REQUEST" not in said, said)
