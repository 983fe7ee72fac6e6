"""After one write of 1.5, DuckDB's prepared `postgres_query` reads 10 as 4621819117588971520, if the query has run unprepared on
another connection, and then runs prepared there.

Promise H20. An error passes. With --control, the write is of 2.
"""

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

QUERY = "FROM postgres_query('pg', 'SELECT id, hours FROM jobs') ORDER BY id"
HOURS = 2 if CONTROL else 1.5

with cluster() as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours DECIMAL(6, 2))")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 10)")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
    duck.execute(f"PREPARE report AS {QUERY}")
    assert duck.execute("EXECUTE report").fetchall() == [(1, 10)]
    c.rows("acme", f"INSERT INTO jobs VALUES (2, {HOURS})")
    settle(c, "field")
    holder = duck.cursor()
    holder.execute("BEGIN; FROM postgres_query('pg', 'SELECT 1')").fetchall()
    wanted = duck.execute(QUERY).fetchall()
    assert wanted == [(1, 10), (2, HOURS)]
    try:
        got = duck.execute("EXECUTE report").fetchall()
    except need("duckdb").Error as error:
        finish(not CONTROL, f"refused: {error}")
    finally:
        holder.execute("ROLLBACK")
    finish(got == wanted, f"the prepared query gives {got}, and the table has {wanted}")
