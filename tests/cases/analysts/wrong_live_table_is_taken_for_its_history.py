"""With `jobs` and `history.jobs` in one query and no aliases, `history.jobs.id` means the live table's id.

So a search for the changes of rows that are gone finds none, a join of the two pairs all their rows,
and a past value is shown as today's.
"""

# H5. DataFusion matches a reference with a schema to a table that was written without one, and
# analytics/src/dialect/syntax/outer.rs:9-11 counts on that. Nothing qualifies `jobs` as `public.jobs`
# first. The expected rows are PostgreSQL 15's. The control gives the live table an alias.

import sys

from harness import Failure, cluster, finish

CONTROL = "--control" in sys.argv
LIVE, ID = ("jobs j", "j.id") if CONTROL else ("jobs", "jobs.id")
FULL_ID = ID if CONTROL else "public.jobs.id"
QUERIES = {
    f"""SELECT DISTINCT id FROM history.jobs
        WHERE NOT EXISTS (SELECT 1 FROM {LIVE} WHERE {ID} = history.jobs.id)""": [[3]],
    f"SELECT count(*) FROM {LIVE} JOIN history.jobs ON {FULL_ID} = history.jobs.id": [[3]],
    f"""SELECT history.jobs.state FROM {LIVE} JOIN history.jobs USING (_db, id)
        WHERE id = 2 AND _op = 'insert'""": [["new"]],
}

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'new'), (2, 'new'), (3, 'new')")
    c.rows("acme", "UPDATE jobs SET state = 'done' WHERE id = 2")
    c.rows("acme", "DELETE FROM jobs WHERE id = 3")
    try:
        got, want = [c.lake("field", sql) for sql in QUERIES], list(QUERIES.values())
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == want, f"expected {want}, got {got}")
