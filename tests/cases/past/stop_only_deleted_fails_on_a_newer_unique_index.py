"""--only-deleted brings back nothing if one row clashes on a unique index that was made since."""

# support.md: it "leaves the row out, and counts it, if a newer row has taken ... one of its unique
# values". In the control the index is older than the moment.

import sys

from harness import cluster, finish, now

INDEX = "CREATE UNIQUE INDEX IF NOT EXISTS one_email ON users(email)"

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE users(id INTEGER PRIMARY KEY, email)")
    c.rows("acme", "INSERT INTO users VALUES (1, 'ann'), (2, 'bob')")
    if "--control" in sys.argv:
        c.rows("acme", INDEX)
    moment = now()
    c.rows("acme", INDEX)
    c.rows("acme", "DELETE FROM users")
    c.rows("acme", "INSERT INTO users VALUES (3, 'ann')")
    done = c.cli("db", "restore", "acme", moment, "--only-deleted")
    got = c.rows("acme", "SELECT id FROM users ORDER BY id")
    finish(got == [[2], [3]], f"expected [[2], [3]], got {got}: {done.stderr.splitlines()[-1]}")
