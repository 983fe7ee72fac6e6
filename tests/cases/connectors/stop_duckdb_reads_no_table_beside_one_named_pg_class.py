"""An app's table named `pg_class` keeps an attached DuckDB from reading any of its tables."""

# H4. In PostgreSQL, `pg_catalog` is searched first. The control calls the table something else.

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

duckdb = need("duckdb")
NAME = "classes" if CONTROL else "pg_class"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, f"CREATE TABLE jobs(id INTEGER PRIMARY KEY); CREATE TABLE {NAME}(a);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    settle(c, "field")
    duck = duckdb_with("postgres_scanner")
    try:
        duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS lake (TYPE postgres, READ_ONLY)")
        got = duck.execute("SELECT id FROM lake.jobs").fetchall()
    except duckdb.Error as error:
        finish(False, f"DuckDB was refused: {str(error)[-300:]}")
    finish(got == [(1,)], f"got {got}")
