"""`--only-deleted` puts values into the wrong columns of an own FTS5 table that was made again."""

# C5. An ordinary table whose columns changed is refused. The control keeps the order.

import sys

from harness import cluster, finish, now

COLUMNS = "title, secret" if "--control" in sys.argv else "secret, title"

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE VIRTUAL TABLE docs USING fts5(title, secret)")
    c.rows("acme", "INSERT INTO docs VALUES ('gate', '4711')")
    then = now()
    c.rows("acme", "DROP TABLE docs")
    c.rows("acme", f"CREATE VIRTUAL TABLE docs USING fts5({COLUMNS}, prefix=2)")
    done = c.cli("db", "restore", "acme", then, "--only-deleted")
    titles = c.rows("acme", "SELECT title FROM docs")
    finish(
        titles in ([], [["gate"]]), f"it exited with {done.returncode}, and the titles are {titles}"
    )
