"""A release adds a column with a default, and a consumer of SELECT * lacks it in older rows."""

# H3. No change says so, and the lower bound isn't refused.

from harness import Failure, Json, cluster, finish

with cluster("--lakes", 1) as c:

    def ask(sql: str) -> Json:
        c.lake("field", "SELECT 1")
        return c.manage("POST", "lake/query", {"app": "field", "sql": sql})

    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    since = ask("SELECT id FROM jobs")["snapshot"]
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN state TEXT DEFAULT 'open';")
    c.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    try:
        got = ask(f"SELECT * FROM history.jobs WHERE _snapshot > {since} AND id = 1")["rows"]
    except Failure as failure:
        finish(failure.code == "PAST_RETENTION", f"refused: {failure}")
    finish(any("open" in row for row in got), f"the older row's default is in no change: {got}")
