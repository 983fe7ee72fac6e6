"""DuckDB misreads a prepared `postgres_query` after a change of type, if its transaction has also run it unprepared.

H20. An error passes.
"""

from connectors_kit import duckdb_with, need, postgres_url, settle
from harness import cluster, finish

QUERY = "FROM postgres_query('pg', 'SELECT hours FROM jobs')"

with cluster() as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, "CREATE TABLE jobs(hours DECIMAL(6, 2))")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (10)")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
    duck.execute(f"PREPARE report AS {QUERY}")
    c.rows("acme", "UPDATE jobs SET hours = 1.5")
    settle(c, "field")
    assert duck.execute(f"BEGIN; {QUERY}").fetchall() == [(1.5,)]
    try:
        [(hours,)] = duck.execute("EXECUTE report").fetchall()
    except need("duckdb").Error as error:
        finish(True, f"refused: {error}")
    finish(hours == 1.5, f"DuckDB reads 1.5 as {hours}")
