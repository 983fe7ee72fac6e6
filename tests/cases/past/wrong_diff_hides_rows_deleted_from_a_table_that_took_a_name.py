"""A diff and the timeline show no deleted row, if their table then took a dropped table's name."""

# H6. Orders 3 and 4 existed at the moment and are nowhere now. The control takes a new name.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv

with cluster() as c:
    c.create("acme")
    for table in ["orders", "staged"]:
        c.rows("acme", f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, item)")
        c.rows("acme", f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b')")
    c.rows("acme", "INSERT INTO staged VALUES (3, 'precious'), (4, 'precious')")
    then = now()
    c.rows("acme", "DELETE FROM staged WHERE id > 2")
    c.rows("acme", "DROP TABLE orders")
    c.rows("acme", f"ALTER TABLE staged RENAME TO {'sales' if CONTROL else 'orders'}")
    done = c.cli("db", "diff", "acme", then, "--table", "staged")
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    finish("precious" in said, f"the diff said {said.replace('─', '')[:200]!r}")
