"""The catalogs call a view's numbers text if the view takes over 10 s, so a tool joins them."""

# H4. Only computing a view shows its types. This one never ends, so it is slow on any machine.

import warnings

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY);
CREATE VIEW slow AS WITH RECURSIVE n(i) AS (SELECT id FROM jobs UNION ALL SELECT i FROM n)
    SELECT count(*) AS steps FROM n;
CREATE VIEW quick AS SELECT count(*) AS steps FROM jobs;
"""
TYPE = "SELECT data_type FROM information_schema.columns WHERE column_name = 'steps' ORDER BY 1"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    settle(c, "field")
    url = postgres_url(c, "field")
    with need("psycopg").connect(url) as db:
        listed = [it for [it] in db.execute(TYPE)]
    sqlalchemy = need("sqlalchemy")
    warnings.simplefilter("ignore", sqlalchemy.exc.SAWarning)
    engine = sqlalchemy.create_engine("postgresql+psycopg://" + url.split("://")[1])
    tables = sqlalchemy.MetaData()
    tables.reflect(engine)
    engine.dispose()
    sums = [str(it.c.steps + it.c.steps) for it in map(tables.tables.get, ["slow", "quick"])]
    is_right = listed == ["bigint", "unknown"] and all("+" in it for it in sums)
    finish(is_right, f"the counts are listed as {listed}, and added as {sums}")
