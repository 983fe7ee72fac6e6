"""An attached DuckDB reads 10 as 4621819117588971520 in a view, after a failed query of `history.` of that view.

Promise H20: each column comes in the type that was told, or an error. An error passes.

Cause: DuckDB looks the missing name up in the catalogs. `duckdb::list` goes by the name and not the schema, so it raises the
connection's `Met` for the view in `public`, though DuckDB gets no row for that and keeps its old types. Its next scan names
no pages, and is sent in the new generation's types. With --control, the failed query is left out.
"""

from contextlib import suppress

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

SCHEMA: str = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER);
CREATE VIEW worked AS SELECT id, hours FROM jobs;"""
QUERY: str = "SELECT hours FROM pg.worked ORDER BY id"

with cluster() as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 10)")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
    assert duck.execute(QUERY).fetchall() == [(10,)]
    c.rows("acme", "INSERT INTO jobs VALUES (2, 1.5)")
    settle(c, "field")
    with suppress(need("duckdb").CatalogException):
        duck.execute("SELECT 1" if CONTROL else "FROM pg.history.worked")
    try:
        got = duck.execute(QUERY).fetchall()
    except need("duckdb").Error as error:
        finish("hours" in str(error), f"refused:{str(error).partition('ERROR: ')[2].rstrip()}")
    finish(got == [(10,), (1.5,)], f"DuckDB reads {got}, and the view has 10 and 1.5")
