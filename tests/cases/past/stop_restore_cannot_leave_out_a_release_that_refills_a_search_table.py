"""`--without-release` fails with \"no such table\" if the release refilled an FTS5 table from a scratch table."""

# C5. The manual says to change a virtual table so. The control's release has the UPDATE alone.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv
AGAIN = """CREATE TABLE kept AS SELECT body FROM docs; DROP TABLE docs;
    CREATE VIRTUAL TABLE docs USING fts5(body, tokenize=porter);
    INSERT INTO docs SELECT body FROM kept; DROP TABLE kept;"""
RELEASE = ("" if CONTROL else AGAIN) + "UPDATE jobs SET cost = 0;"

with cluster() as c:
    c.publish(
        "field",
        1,
        "CREATE VIRTUAL TABLE docs USING fts5(body); CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost);",
    )
    c.create("acme", "field")
    for sql in ["INSERT INTO docs VALUES ('boiler')", "INSERT INTO jobs VALUES (1, 40)"]:
        c.rows("acme", sql)
    then = now()
    c.manage("PUT", "apps/field/versions/2", {"sql": RELEASE})
    c.rows("acme", "SELECT 1")
    done = c.cli("db", "restore", "acme", then, "--without-release", 2)
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    is_refused, rows = "CONFLICT" in said, c.rows("acme", "SELECT cost, body FROM jobs, docs")
    finish(rows == [[40, "boiler"]], f"got {rows}, and the restore said {said[:170]!r}")
