"""Over the Postgres protocol, a cast or an alias can lose the capitals of a column's name."""

# H4. analytics/src/postgres/names.rs:76 names an expression from the folded text, and
# sql/statement.rs:183 keeps one spelling for each word after any AS. A client that reads rows by
# name misses the column, or gets another's value. The control has names in lower case only.

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

psycopg, rows = need("psycopg"), need("psycopg.rows")
CREATED, TOTAL, ID = ("created_at", "total", "job") if CONTROL else ("createdAt", "Total", "ID")

with cluster("--lakes", 1) as c:
    c.publish("field", 1, f'CREATE TABLE jobs(id INTEGER PRIMARY KEY, "{CREATED}" TEXT, site INT);')
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, '2027', 5)")
    settle(c, "field")
    sql = f'SELECT "{CREATED}"::bigint, 2 * id "{TOTAL}", id AS "{ID}", site AS id FROM jobs'
    with psycopg.connect(postgres_url(c, "field"), row_factory=rows.dict_row) as connection:
        got = connection.execute(sql).fetchone()
    want = {CREATED: 2027, TOTAL: 2, ID: 1, "id": 5}
    finish(got == want, f"expected PostgreSQL's {want}, got {got}")
