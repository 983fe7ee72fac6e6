"""`PRAGMA foreign_keys = OFF; -- comment` escapes the refusal and is lost, so a rebuild deletes children."""

# T5, and docs/apps.md: "a lone PRAGMA foreign_keys = OFF is refused". hrana/src/foreign_keys.rs:22
# looks for the pragma's end as text, and takes whatever follows a semicolon for another statement.
# These are the requests of `execute` and `batch` in `@libsql/client`. The control has no comment.

import sys

from clients_kit import CLOSE
from edge_kit import Stream, execute
from harness import cluster, finish

OFF = "PRAGMA foreign_keys = OFF;" + ("" if "--control" in sys.argv else " -- for the rebuild")

with cluster("--lakes", 1) as c:
    c.create("acme")
    Stream(c, "acme").must(
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)",
        "CREATE TABLE visits(job REFERENCES jobs ON DELETE CASCADE)",
        "INSERT INTO jobs VALUES (1, 'pump')",
        "INSERT INTO visits VALUES (1), (1)",
    )
    result = Stream(c, "acme").post([execute(OFF), CLOSE])[0]
    if result["type"] == "error":
        finish(result["error"]["code"] == "BAD_REQUEST", f"it was refused: {result['error']}")
    Stream(c, "acme").must(
        "BEGIN",
        "CREATE TABLE new_jobs(id INTEGER PRIMARY KEY, title TEXT NOT NULL)",
        "INSERT INTO new_jobs SELECT id, title FROM jobs",
        "DROP TABLE jobs",
        "ALTER TABLE new_jobs RENAME TO jobs",
        "COMMIT",
    )
    got = c.rows("acme", "SELECT count(*) FROM visits")
    finish(got == [[2]], f"expected [[2]] visits after the rebuild, got {got}")
