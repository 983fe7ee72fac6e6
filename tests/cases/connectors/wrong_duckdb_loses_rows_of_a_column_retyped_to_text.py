"""After a column is retyped to text, an attached DuckDB's `zip IN (9, 10)` finds no rows."""

# H4. The catalogs call the column bigint while it has held only integers (analytics/src/tables/
# columns.rs:107), but the server compares it as the newest type, text. DuckDB sends its conditions
# as ranges of numbers and doesn't check them again, so `zip >= 9 AND zip <= 10` compares '9' with
# '10'. postgres/duckdb.rs:28 only unquotes the numbers. The control leaves out the release.

from connectors_kit import CONTROL, duckdb_with, postgres_url, settle
from harness import cluster, finish

duck = duckdb_with("postgres_scanner")

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, zip INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 9), (2, 10), (3, 501)")
    if not CONTROL:
        c.publish("field", 2, "ALTER TABLE jobs ALTER COLUMN zip TO zip TEXT;")
    c.rows("acme", "INSERT INTO jobs VALUES (4, NULL)")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS lake (TYPE postgres, READ_ONLY)")
    sql = "SELECT id FROM {} WHERE zip IN (9, 10) ORDER BY id"
    want = c.lake("field", sql.format("jobs"))
    got = [list(row) for row in duck.execute(sql.format("lake.jobs")).fetchall()]
    finish(got == want, f"expected the query API's {want}, got {got}")
