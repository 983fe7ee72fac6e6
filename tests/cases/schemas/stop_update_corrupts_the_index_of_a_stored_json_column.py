"""A plain UPDATE corrupts the index of a stored JSON column, and the database can't be restored."""

# C2, E2, H1. An UPDATE of another column computes `doc` again without the JSON subtype, and SQLite
# leaves its index alone, as it deems the column unchanged. A search by the index then differs between
# the home and its past, the row can't be deleted, and a restore fails with "malformed (BAD_REQUEST)".
# In the control the body is plain text.

import sys

from harness import cluster, finish, now

BODY = "'seven'" if "--control" in sys.argv else "json_object('job', 7)"
FIND = "SELECT count(*) FROM jobs WHERE doc = (SELECT doc FROM jobs NOT INDEXED)"

with cluster("--lakes", 1) as c:
    c.create("acme")
    doc = "doc AS (json_object('body', body)) STORED UNIQUE"
    c.rows("acme", f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, done, body, {doc})")
    c.rows("acme", f"INSERT INTO jobs(id, done, body) VALUES (1, 0, {BODY})")
    before = now()
    c.rows("acme", "UPDATE jobs SET done = 1")
    got = [c.rows("acme", FIND), c.rows(f"acme/at/{now()}", FIND)]
    restored = c.cli("db", "restore", "acme", before)
    holds = got == [[[1]]] * 2 and restored.returncode == 0
    finish(
        holds, f"expected the row at the home and in the past, got {got} {restored.stderr[-60:]}"
    )
