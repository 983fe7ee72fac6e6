"""`substr(day, $1)` reads a position that is bound with no type as a regular expression."""

# H4, H5. psycopg sends a str with no type. The control binds an integer.

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, day TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs(day) VALUES ('2026-01-05'), ('2025-11-30')")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field")) as connection:
        sql = "SELECT substr(day, %s) FROM jobs ORDER BY id"
        got = [row[0] for row in connection.execute(sql, [6 if CONTROL else "6"])]
    finish(got == ["01-05", "11-30"], f"expected ['01-05', '11-30'], got {got}")
