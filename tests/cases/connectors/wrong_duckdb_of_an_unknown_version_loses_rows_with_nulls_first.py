"""A DuckDB that names itself loses rows for `ORDER BY … NULLS FIRST LIMIT`, or a user's own `IS NULL` is dropped.

H4 and H5. It may be of a version that needs the test applied, so it is refused, with advice that works.
"""

from connectors_kit import duckdb_with, need, postgres_url, settle
from harness import cluster, finish

FIRST = "SELECT id FROM named.jobs ORDER BY hours NULLS FIRST LIMIT 2"
OWN = """FROM postgres_query('pg', 'SELECT "id" FROM "public"."jobs" WHERE ("hours" IS NULL)')"""

with cluster("--lakes", 1) as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL), (2, 10), (3, 20)")
    settle(c, "field")
    url = postgres_url(c, "field")
    named = f"{url}{'&' if '?' in url else '?'}application_name=DuckDB"
    for name, address in [("pg", url), ("named", named)]:
        duck.execute(f"ATTACH '{address}' AS {name} (TYPE postgres, READ_ONLY)")
    for is_text in [False, True]:
        duck.execute(f"SET pg_use_text_protocol = {is_text}")
        assert duck.execute(OWN).fetchall() == [(1,)]
        assert duck.execute("SELECT id FROM named.jobs WHERE hours IS NULL").fetchall() == [(1,)]
        try:
            finish(False, f"it gave {duck.execute(FIRST).fetchall()}")
        except need("duckdb").Error as error:
            assert "pg_experimental_filter_pushdown" in str(error), error
    rows = duck.execute(f"SET pg_experimental_filter_pushdown = false; {FIRST}").fetchall()
    finish(rows == [(1,), (2,)], f"as advised, it gave {rows}")
