"""`--without-release` puts a dropped column's values back into the wrong rows of a table with no key."""

# C2, C5. Release 2 numbers the rows anew, and 3 adds the column again. The control has no gap.

import sys

from harness import cluster, finish, now

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE pay(person TEXT, rate INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO pay VALUES ('Ann', 10), ('Bob', 20), ('Cy', 30), ('Di', 40)")
    c.rows("acme", f"DELETE FROM pay WHERE person = '{'Di' if '--control' in sys.argv else 'Ann'}'")
    read = "SELECT * FROM pay ORDER BY person"
    before, then = c.rows("acme", read), now()
    c.publish(
        "field",
        2,
        """CREATE TABLE new(person TEXT NOT NULL); INSERT INTO new SELECT person FROM pay;
        DROP TABLE pay; ALTER TABLE new RENAME TO pay;""",
    )
    c.publish("field", 3, "ALTER TABLE pay ADD COLUMN rate INT;")
    done = c.cli("db", "restore", "acme", then, "--without-release", 3)
    after = c.rows("acme", read)
    finish(
        after == before or "CONFLICT" in done.stderr,
        f"exit {done.returncode}: {before} came back as {after}",
    )
