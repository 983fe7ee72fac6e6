"""An attached DuckDB's `ORDER BY … NULLS FIRST LIMIT` loses rows, as it asks only for the NULLs."""

from connectors_kit import duckdb_with, postgres_url, settle
from harness import cluster, finish

with cluster() as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL), (2, 10)")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
    rows = duck.execute("FROM pg.jobs ORDER BY hours NULLS FIRST LIMIT 10").fetchall()
    finish(len(rows) == 2, f"DuckDB gives {len(rows)} of 2 rows")
