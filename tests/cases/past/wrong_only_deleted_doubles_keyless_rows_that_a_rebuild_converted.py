"""`--only-deleted` doubles every row of an own table with no key, if a rebuild converted a column since."""

# C5. Such rows are known by their values, which the copy changed. The control's keeps the type.

import sys

from harness import cluster, finish, now

TYPE = "TEXT" if "--control" in sys.argv else "INTEGER"

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE payments(payer TEXT, amount TEXT)")
    c.rows("acme", "INSERT INTO payments VALUES ('Ann', '10'), ('Bob', '20'), ('Cy', '30')")
    then = now()
    c.rows("acme", f"CREATE TABLE new(payer TEXT, amount {TYPE})")
    c.rows("acme", "INSERT INTO new SELECT * FROM payments")
    c.rows("acme", "DROP TABLE payments")
    c.rows("acme", "ALTER TABLE new RENAME TO payments")
    c.rows("acme", "DELETE FROM payments WHERE payer = 'Ann'")
    done = c.cli("db", "restore", "acme", then, "--only-deleted")
    payers = [it for (it,) in c.rows("acme", "SELECT payer FROM payments ORDER BY 1")]
    finish(len(set(payers)) == len(payers), f"it exited with {done.returncode}, and left {payers}")
