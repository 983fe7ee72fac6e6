"""`--only-deleted` fails whole, or skips a row in silence, if a primary key has its own COLLATE."""

# C5. If the key ignores case and its column doesn't, nothing comes back. The other way round, a
# deleted row is neither brought back nor counted. The control puts the collation on the column.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv

with cluster() as c:

    def trial(db: str, column: str, key: str, rows: str, *changes: str) -> tuple[list[str], str]:
        c.create(db)
        if CONTROL:
            column = key
        c.rows(
            db, f"CREATE TABLE users(email TEXT COLLATE {column}, PRIMARY KEY(email COLLATE {key}))"
        )
        c.rows(db, f"INSERT INTO users VALUES {rows}")
        then = now()
        for sql in changes:
            c.rows(db, sql)
        done = c.cli("db", "restore", db, then, "--only-deleted")
        said = (done.stdout.strip() or done.stderr.strip()).splitlines()[-1][:70]
        return [
            it for (it,) in c.rows(db, "SELECT email FROM users ORDER BY 1 COLLATE BINARY")
        ], said

    one = trial(
        "one",
        "BINARY",
        "NOCASE",
        "('ann'), ('bob')",
        "DELETE FROM users",
        "INSERT INTO users VALUES ('Ann')",
    )
    two = trial(
        "two",
        "NOCASE",
        "BINARY",
        "('ann'), ('Ann')",
        "DELETE FROM users WHERE rowid = 1",
        "CREATE TABLE other(a)",
    )
    finish(one[0] == ["Ann", "bob"] and two[0] == ["Ann", "ann"], f"{one}, and {two}")
