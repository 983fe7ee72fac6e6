"""A view that never ends, or that fails, keeps no client from the app's tables."""

# H4. The catalogs compute each view to find its types.

from connectors_kit import duckdb_with, need, postgres_url, settle
from harness import cluster, finish

SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE VIEW endless AS WITH RECURSIVE n(i) AS (SELECT id FROM jobs UNION ALL SELECT i FROM n)
    SELECT max(i) AS most FROM n;
CREATE VIEW failing AS SELECT abs(-9223372036854775807 - id) AS size FROM jobs;
CREATE VIEW totals AS SELECT sum(id) AS total FROM jobs;
"""
TYPES = "SELECT data_type FROM information_schema.columns WHERE table_name = 'jobs' LIMIT 1"
duck = duckdb_with("postgres_scanner")

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (9)")
    settle(c, "field")
    url = postgres_url(c, "field")
    with need("psycopg").connect(url) as db:
        db.execute("SET statement_timeout = '120s'")
        got = db.execute(TYPES).fetchall()
    duck.execute(f"ATTACH '{url}' AS lake (TYPE postgres); USE lake")
    got += duck.execute("SELECT max(id), max(total) FROM jobs, totals").fetchall()
    finish(got == [("bigint",), (9, 10)], f"expected bigint, 9 and 10, got {got}")
