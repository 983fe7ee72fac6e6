"""With `public.jobs` outside and `jobs` in a subquery, `public.jobs.c` there means the outer table.

PostgreSQL takes the nearest, as the build before db7ea136 did. Here rows go missing.
"""

# H5. dialect/syntax/namesakes.rs:52 (meant_by) doesn't know that a plain table is in `public`.
# The expected rows are PostgreSQL 15's. The control writes the schema in the subquery's FROM too.

import sys

from harness import Failure, cluster, finish

INNER = "public.jobs" if "--control" in sys.argv else "jobs"
SQL = f"""SELECT id FROM public.jobs
    WHERE EXISTS (SELECT 1 FROM {INNER} WHERE public.jobs.state = 'late') ORDER BY id"""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'new'), (2, 'late')")
    try:
        got = c.lake("field", SQL)
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == [[1], [2]], f"expected [[1], [2]], got {got}")
