"""With `pg_use_text_protocol`, an attached DuckDB reads a newly written 1.5 as 2, with no error.

Promises H20 and H4. An error passes. With --control, DuckDB keeps the binary protocol, and gets one.
"""

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

QUERY = "SELECT hours FROM pg.jobs ORDER BY id"

with cluster() as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 10)")
    settle(c, "field")
    duck.execute(f"SET pg_use_text_protocol = {not CONTROL}")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
    assert duck.execute(QUERY).fetchall() == [(10,)]
    c.publish("field", 2, "ALTER TABLE jobs ALTER COLUMN hours TO hours REAL")
    c.rows("acme", "INSERT INTO jobs VALUES (2, 1.5)")
    settle(c, "field")
    try:
        got = duck.execute(QUERY).fetchall()
    except need("duckdb").Error as error:
        finish("hours" in str(error), f"refused:{str(error).partition('ERROR: ')[2].rstrip()}")
    finish(got == [(10,), (1.5,)], f"DuckDB reads {got}, and the table has 10 and 1.5")
