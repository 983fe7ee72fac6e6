"""DuckDB's `postgres_query('pg', 'SELECT "title" FROM "public"."jobs"')` is refused for good, with no type changed.

All settings are at their defaults, and the advised pg_clear_cache() doesn't help.

Promises H4 and E2.

Cause: `is_text_scan` in duckdb/scan.rs takes the query's description for a scan of the text protocol, and `adapt_scan`
refuses a text column that has no cast. With --control, the names have no quotes.
"""

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

QUERY: str = "SELECT title FROM public.jobs" if CONTROL else 'SELECT "title" FROM "public"."jobs"'

with cluster() as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'pump')")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
    duck.execute("FROM pg.jobs").fetchall()
    duck.execute("CALL pg_clear_cache()")
    try:
        rows = duck.execute(f"FROM postgres_query('pg', '{QUERY}')").fetchall()
    except need("duckdb").Error as error:
        finish(False, str(error).splitlines()[0])
    finish(rows == [("pump",)], f"it gives {rows}")
