"""A database can't be created once its app has had 2,000 releases (V14)."""

from harness import cluster, finish

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, body)")
    for n in range(2, 2002):
        sql = f"CREATE INDEX i{n} ON jobs(body); DROP INDEX IF EXISTS i{n - 1}"
        c.manage("PUT", f"apps/field/versions/{n}", {"sql": sql, "retire_before": max(1, n - 5)})
    c.create("acme", "field")
    got = c.rows("acme", "SELECT name FROM sqlite_schema WHERE type = 'index'")
    finish(got == [["i2001"]], f"its indexes are {got}")
