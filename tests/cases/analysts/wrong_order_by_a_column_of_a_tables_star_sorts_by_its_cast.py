"""`SELECT price::text, j.* … ORDER BY price` sorts by the cast, though the star gives the column."""

# H5. PostgreSQL refuses the name as ambiguous, and SQLite sorts by the column. Either would do.

from harness import Failure, cluster, finish

SQL = "SELECT CAST(price AS text), j.* FROM jobs j ORDER BY price DESC LIMIT 1"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 7), (2, 10)")
    try:
        [[top, *_]] = c.lake("field", SQL)
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(top == "10", f"expected the price 10, got {top}")
