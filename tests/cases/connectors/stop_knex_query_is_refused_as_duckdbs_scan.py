"""A client that is not DuckDB is told to run pg_clear_cache() for a plain SELECT of a text column, with no type changed.

It takes a connection that has once sent `BEGIN TRANSACTION ISOLATION LEVEL ...`, quoted names with a schema, as Knex
writes both, and any DuckDB that has ever listed the app. The connection stays so after its transaction.

Promises H4, H5 and E2.

Cause: crates/analytics/src/postgres/simple.rs sets `may_be_duckdb` by those words, and `is_text_scan` then sends the query to
`adapt_scan`, where no generation has a text column. With --control, the transaction begins without the word TRANSACTION.
"""

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
BEGIN: str = f"BEGIN {'' if CONTROL else 'TRANSACTION '}ISOLATION LEVEL repeatable read;"
QUERY: str = 'select "id", "title" from "history"."jobs"'

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'pump')")
    settle(c, "field")
    with duckdb_with("postgres_scanner") as duck:
        duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
        duck.execute("FROM pg.jobs").fetchall()
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as pg:
        pg.execute(BEGIN)
        pg.execute("COMMIT;")
        try:
            rows = pg.execute(QUERY).fetchall()
        except psycopg.Error as error:
            finish(False, f"{QUERY} is refused: {error}")
    finish(rows == [(1, "pump")], f"it gives {rows}")
