"""Once a unique index was dropped and a duplicate got in, no restore to before that works."""

# C2. The restore creates the moment's indexes before it puts the moment's rows back
# (transfer/src/restore.rs:65). The control writes no duplicate.

import sys

from harness import cluster, finish, now

INDEXES = "SELECT name FROM sqlite_schema WHERE type = 'index'"

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE users(id INTEGER PRIMARY KEY, email TEXT)")
    c.rows("acme", "CREATE UNIQUE INDEX one_email ON users(email)")
    c.rows("acme", "INSERT INTO users VALUES (1, 'ann@example.com')")
    before = now()

    email = "bob@example.com" if "--control" in sys.argv else "ann@example.com"
    c.rows("acme", "DROP INDEX one_email")
    c.rows("acme", f"INSERT INTO users VALUES (2, '{email}')")

    errors = [
        " ".join(c.cli("db", "restore", "acme", before, *narrow).stderr.split("error:")[1:]).strip()
        for narrow in ([], ["--table", "users"])
    ]
    got = c.rows("acme", "SELECT id FROM users"), c.rows("acme", INDEXES)
    finish(
        got == ([[1]], [["one_email"]]),
        f"expected user 1 and the index after the restore, got {got}, with the errors {errors}",
    )
