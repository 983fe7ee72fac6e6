"""In `WITH RECURSIVE b AS (… a), a AS (…)`, `b` reads an outer query's `a`."""

# H5. With RECURSIVE, each query of the list sees all of them. It was refused before, which would do.
# The control names `a` first.

import sys

from harness import Failure, cluster, finish

LIST = ["b AS (SELECT x FROM a)", "a AS (SELECT 2 AS x)"][:: -1 if "--control" in sys.argv else 1]
SQL = (
    f"WITH a AS (SELECT 1 AS x) SELECT x FROM (WITH RECURSIVE {', '.join(LIST)} SELECT x FROM b) q"
)

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == [[2]], f"expected [[2]], got {got}")
