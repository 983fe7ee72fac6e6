"""A restore across a release that made an FTS5 table again, without some of its rows, loses them unsaid."""

# C2, C5. It must be refused, or name the table as dropped. The control DELETEs the row.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv
AGAIN = """CREATE TABLE kept AS SELECT body FROM docs; DROP TABLE docs;
    CREATE VIRTUAL TABLE docs USING fts5(body, tokenize=porter);
    INSERT INTO docs SELECT body FROM kept WHERE body <> 'roof'; DROP TABLE kept;"""
DELETE = "DELETE FROM docs WHERE body = 'roof';"

with cluster() as c:
    c.publish("field", 1, "CREATE VIRTUAL TABLE docs USING fts5(body);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO docs VALUES ('boiler'), ('roof')")
    then = now()
    c.manage("PUT", "apps/field/versions/2", {"sql": DELETE if CONTROL else AGAIN})
    c.rows("acme", "SELECT 1")
    done = c.cli("db", "restore", "acme", then)
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    is_refused, rows = "CONFLICT" in said, c.rows("acme", "SELECT * FROM docs")
    finish(
        is_refused or len(rows) == 2 or "dropped" in said,
        f"got {rows}, and the restore said {said[:170]!r}",
    )
