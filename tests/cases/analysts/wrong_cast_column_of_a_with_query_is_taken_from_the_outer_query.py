"""Over HTTP, `job IN (SELECT job FROM w)` is true of every row, if `w` selects `job::int`.

PostgreSQL, and Tidewater's own Postgres port, call that column `job`. The query API calls it by its
text, so `job` falls back in silence on the outer query's column.
"""

# H4, H5. Only analytics/src/postgres/connection.rs:241 calls names::name_inner_columns. The control has an alias.

import sys

from harness import Failure, cluster, finish

ITEM = "job::int AS job" if "--control" in sys.argv else "job::int"

with cluster("--lakes", 1) as c:
    c.publish(
        "field", 1, "CREATE TABLE jobs(job INTEGER PRIMARY KEY); CREATE TABLE bills(job TEXT);"
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (2), (3)")
    c.rows("acme", "INSERT INTO bills VALUES ('2')")
    sql = f"WITH billed AS (SELECT {ITEM} FROM bills) SELECT job FROM jobs WHERE job IN (SELECT job FROM billed)"
    try:
        got = c.lake("field", sql)
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == [[2]], f"expected [[2]], got {got}")
