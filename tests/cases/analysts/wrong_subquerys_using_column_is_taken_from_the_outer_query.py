"""In a subquery, the bare name of a USING or NATURAL column means the outer query's column of that name.

So `job IN (SELECT job FROM visits JOIN bills USING (_db, job))` is true of every job.
"""

# H5. DataFusion finds the shared name ambiguous in the subquery's own tables, and falls back on the outer
# query. analytics/src/sql/using.rs:17-25 qualifies it only in WHERE, and only for the first join.
# The expected rows are PostgreSQL 15's. The control names the column's table.

import sys

from harness import Failure, cluster, finish

JOB = "visits.job" if "--control" in sys.argv else "job"
BILLED = f"SELECT {JOB} FROM visits JOIN bills USING (_db, job)"
QUERIES = {
    f"SELECT job FROM jobs WHERE job IN ({BILLED})": [[2]],
    f"SELECT job FROM jobs WHERE job NOT IN ({BILLED})": [[1], [3]],
}

with cluster("--lakes", 1) as c:
    tables = ("jobs", "visits", "bills")
    c.publish("field", 1, "".join(f"CREATE TABLE {it}(job INTEGER PRIMARY KEY);" for it in tables))
    c.create("acme", "field")
    for table, rows in zip(tables, ("(1), (2), (3)", "(1), (2)", "(2)"), strict=True):
        c.rows("acme", f"INSERT INTO {table} VALUES {rows}")
    try:
        got, want = [c.lake("field", sql) for sql in QUERIES], list(QUERIES.values())
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == want, f"expected {want}, got {got}")
