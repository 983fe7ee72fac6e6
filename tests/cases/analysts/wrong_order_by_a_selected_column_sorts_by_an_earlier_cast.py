"""`SELECT price::text, price … ORDER BY price` sorts by the cast, though the column itself is selected."""

# H5. PostgreSQL refuses the name as ambiguous, and SQLite sorts by the column. Either would do.
# --control gives the first item an alias.

import sys

from harness import Failure, cluster, finish

ALIAS = " AS shown" if "--control" in sys.argv else ""

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 7), (2, 10), (3, 1)")
    wrong = []
    for item, rest in [
        ("CAST(price AS text)", "price"),
        ("CASE WHEN price > 5 THEN 0 ELSE price END", "price"),
        ("CAST(price AS text)", "price + 0 AS price"),
        ("CAST(price AS text)", "*"),
        ("CAST(jobs.price AS text)", "jobs.*"),
    ]:
        sql = (
            f"SELECT price + 0 AS top, {item}{ALIAS}, {rest} FROM jobs ORDER BY price DESC LIMIT 1"
        )
        try:
            [[top, *_]] = c.lake("field", sql)
        except Failure as failure:
            assert failure.is_clear_refusal, failure
            continue
        wrong += [f"{sql}: expected the price 10, got {top}"] * (top != 10)
    finish(not wrong, "\n".join(wrong) or "each finds the highest price, or is refused")
