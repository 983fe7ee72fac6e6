"""A feed whose lower bound is in a WITH query is not told that its table was made again, and keeps the old rows."""

# H3. Only a constant or a parameter is seen as a bound. The control writes the number in place.

import sys

from harness import Failure, cluster, finish

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT);"
with cluster("--lakes", 1) as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'old')")
    c.lake("field", "SELECT 1")
    first = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT id FROM jobs"})
    c.publish("field", 2, "DROP TABLE jobs;")
    c.publish("field", 3, JOBS)
    c.rows("acme", "INSERT INTO jobs VALUES (2, 'new')")
    live = c.lake("field", "SELECT id FROM jobs")
    bound = first["snapshot"] if "--control" in sys.argv else "(SELECT seen FROM mark)"
    sql = f"""WITH mark AS (SELECT {first["snapshot"]} AS seen)
        SELECT _op, id FROM history.jobs WHERE _snapshot > {bound} ORDER BY _db_id, _lsn, _seq"""
    try:
        changes = c.manage("POST", "lake/query", {"app": "field", "sql": sql})["rows"]
    except Failure as failure:
        finish(failure.code == "PAST_RETENTION", str(failure))
    copy = {id for (id,) in first["rows"]}
    for op, id in changes:
        copy.discard(id) if op == "delete" else copy.add(id)
    finish(copy == {id for (id,) in live}, f"the consumer has {copy}, and the table {live}")
