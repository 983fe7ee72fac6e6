"""The catalogs call a view's numbers text if the view takes over 10 s, so a tool joins them."""

# H4. Only computing a view shows its types. This one never ends, so it is slow on any machine.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE VIEW slow AS WITH RECURSIVE n(i) AS (SELECT id FROM jobs UNION ALL SELECT i FROM n)
    SELECT count(*) AS steps FROM n;
"""
TYPE = "SELECT data_type FROM information_schema.columns WHERE column_name = 'steps'"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    settle(c, "field")
    with need("psycopg").connect(postgres_url(c, "field")) as db:
        [[listed]] = db.execute(TYPE).fetchall()
    finish(listed != "text", f"a count is listed as {listed}")
