"""Adding a column `date` stops the feed of a table that has `day AS (date(…))`, though no value changed."""

# H3; analysts.md refuses only "a virtual column whose formula or inputs have been redefined". analytics/src/tables/remade.rs:57
# takes every word of a formula for a column if one has that name, functions too. Renaming a column `length`
# beside `length(x)` does the same. The consumer must read every database's table again. The control adds `due`.

import sys

from harness import Failure, cluster, finish

with cluster("--lakes", 1) as c:
    c.publish(
        "field",
        1,
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, made INT, day AS (date(made, 'unixepoch')));",
    )
    c.create("acme", "field")
    c.lake("field", "SELECT 1")
    since = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT * FROM jobs"})[
        "snapshot"
    ]
    c.publish(
        "field",
        2,
        f"ALTER TABLE jobs ADD COLUMN {'due' if '--control' in sys.argv else 'date'} TEXT;",
    )
    c.rows("acme", "INSERT INTO jobs(id, made) VALUES (1, 0)")
    try:
        got = c.lake("field", f"SELECT id, day FROM history.jobs WHERE _snapshot > {since}")
    except Failure as failure:
        got = str(failure)
    finish(got == [[1, "1970-01-01"]], f"expected the one change, got {got}")
