"""`--only-deleted` across a release that numbered rows gives the returning row a living one's number."""

# C5. In the control the first invoice is the deleted one, and the restore is refused.

import sys

from harness import cluster, finish, now

with cluster() as c:
    c.publish(
        "field", 1, "CREATE TABLE invoices(id INTEGER PRIMARY KEY AUTOINCREMENT, payer TEXT);"
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO invoices(payer) VALUES ('Ann'), ('Bob'), ('Cy')")
    then = now()
    c.rows("acme", f"DELETE FROM invoices WHERE id = {1 if '--control' in sys.argv else 3}")
    c.rows("acme", "INSERT INTO invoices(payer) VALUES ('Di')")
    c.publish(
        "field",
        2,
        """ALTER TABLE invoices ADD COLUMN number INT;
        UPDATE invoices SET number = (SELECT count(*) FROM invoices i WHERE i.id <= invoices.id);""",
    )
    done = c.cli("db", "restore", "acme", then, "--only-deleted")
    rows = c.rows("acme", "SELECT payer, number FROM invoices")
    finish(
        len({n for _, n in rows}) == len(rows), f"it exited with {done.returncode}, and left {rows}"
    )
