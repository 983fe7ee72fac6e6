"""With `pg_use_text_protocol`, DuckDB reads a new 1.5 as 2 on a connection that has not listed the tables.

H20 and H4. An error passes.
"""

from connectors_kit import duckdb_with, need, postgres_url, settle
from harness import cluster, finish

with cluster() as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, "CREATE TABLE jobs(hours)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (10)")
    settle(c, "field")
    duck.execute("SET GLOBAL pg_use_text_protocol = true")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
    holder = duck.cursor()
    holder.execute("BEGIN; FROM pg.jobs").fetchall()
    c.rows("acme", "UPDATE jobs SET hours = 1.5")
    settle(c, "field")
    try:
        [(hours,)] = duck.execute("SELECT hours FROM pg.jobs").fetchall()
    except need("duckdb").Error as error:
        finish("hours" in str(error), f"refused: {error}")
    finish(hours == 1.5, f"DuckDB reads 1.5 as {hours}")
