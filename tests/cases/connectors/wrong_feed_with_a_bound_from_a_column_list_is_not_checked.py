"""The feed goes on across a replaced table if its computed bound is called `_snapshot` by a column list."""

# H3. The manual says that a bound from a subquery or a join is refused after such a release. The
# control has the plain form, `_snapshot > (SELECT …)`.

import sys

from harness import Failure, cluster, finish, until

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY);"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, JOBS + "CREATE TABLE place(snapshot INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    ask = {"app": "field", "sql": "SELECT id FROM jobs"}
    c.lake("field", "SELECT 1")
    assert until(lambda: c.manage("POST", "lake/query", ask)["rows"], 30)
    seen = c.manage("POST", "lake/query", ask)["snapshot"]
    c.publish("field", 2, "DROP TABLE jobs;" + JOBS)
    c.rows("acme", "INSERT INTO jobs VALUES (2)")
    c.rows("acme", f"INSERT INTO place VALUES ({seen})")
    bounds = [
        f"JOIN (VALUES ({seen})) p(_snapshot) ON h._snapshot > p._snapshot",
        f"JOIN generate_series({seen + 1}, {seen + 1000}) g(_snapshot) USING (_snapshot)",
    ]
    wrong = []
    for bound in (
        ["WHERE _snapshot > (SELECT snapshot FROM place)"] if "--control" in sys.argv else bounds
    ):
        try:
            got = c.lake("field", f"SELECT _op, id FROM history.jobs h {bound}")
            wrong.append(f"{bound}: the consumer gets {got}, and keeps the row 1")
        except Failure as failure:
            assert failure.code == "PAST_RETENTION", failure
    finish(not wrong, "\n".join(wrong) or "each is refused")
