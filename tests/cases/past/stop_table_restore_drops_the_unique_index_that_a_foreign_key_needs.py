"""`--table` drops a unique index that another table's foreign key needs, so writes to both then fail."""

# C5. It must be refused. The control makes the index before the moment.

import sys

from harness import Failure, cluster, finish, now

INDEX = "CREATE UNIQUE INDEX one_code ON sites(code)"

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE sites(id INTEGER PRIMARY KEY, code TEXT, name TEXT)")
    c.rows("acme", "INSERT INTO sites VALUES (1, 'A', 'depot')")
    if "--control" in sys.argv:
        c.rows("acme", INDEX)
    then = now()
    if "--control" not in sys.argv:
        c.rows("acme", INDEX)
    c.rows("acme", "CREATE TABLE visits(site REFERENCES sites(code))")
    c.rows("acme", "INSERT INTO visits VALUES ('A')")
    c.rows("acme", "UPDATE sites SET name = 'oops'")
    done = c.cli("db", "restore", "acme", then, "--table", "sites")
    try:
        c.rows("acme", "INSERT INTO visits VALUES ('A')")
    except Failure as failure:
        finish(
            False, f"the restore exited with {done.returncode}, and an insert now gets {failure}"
        )
    finish(True, "visits still takes writes")
