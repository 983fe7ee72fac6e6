"""A generated column with no declared type is listed as double, but no row passes a filter on it.

That happens to DuckDB with pg_use_text_protocol, which quotes its numbers, and to a driver that
binds a decimal as text with no type, as node-postgres does for "10.50".
"""

# H4, H5. The column has no affinity, so the value stays text, which is above any number.
# In the control the column is declared REAL.

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")

with cluster("--lakes", 1) as c:
    total = f"total {'REAL' if CONTROL else ''} AS (price * qty)"
    c.publish(
        "field", 1, f"CREATE TABLE lines(id INTEGER PRIMARY KEY, price REAL, qty INT, {total});"
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO lines VALUES (1, 2.5, 2), (2, 9.75, 2), (3, 40, 1)")
    settle(c, "field")
    got, sql = {}, "SELECT count(*) FROM {}lines WHERE total > {}"
    with psycopg.connect(postgres_url(c, "field")) as connection:
        for bound in ("10.5", "10.50", "10.0"):  # psycopg sends a str with no type
            got[bound] = connection.execute(sql.format("", "%s"), [bound]).fetchone()[0]
    duck = duckdb_with("postgres_scanner")
    duck.execute("SET pg_use_text_protocol = true")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS lake (TYPE postgres, READ_ONLY)")
    got["DuckDB"] = duck.execute(sql.format("lake.", 10.5)).fetchone()[0]
    finish(set(got.values()) == {2}, f"expected 2 rows each time, got {got}")
