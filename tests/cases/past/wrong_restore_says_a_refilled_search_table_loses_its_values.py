"""A restore says that a search table's values don't come back, though the release refilled it with them all."""

# E2, C5. The control's release fills the table without making it again.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv

with cluster() as c:
    fill = "INSERT INTO s(rowid, title) SELECT id, title FROM jobs"
    make = "CREATE VIRTUAL TABLE s USING fts5(title, tokenize = %s);"
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title);" + make % "ascii")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'boiler'), (2, 'roof')")
    c.rows("acme", fill)
    then = now()
    empty = "DELETE FROM s;" if CONTROL else "DROP TABLE s;" + make % "porter"
    c.publish("field", 2, empty + fill)
    c.rows("acme", "DELETE FROM jobs WHERE id = 2")
    done = c.cli("db", "restore", "acme", then)
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    rows = c.rows("acme", "SELECT * FROM s")
    finish("values back" not in said, f"s has {rows}, and it said {said[:260]!r}")
