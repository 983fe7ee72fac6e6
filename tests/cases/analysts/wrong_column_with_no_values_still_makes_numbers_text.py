"""A column with no values still turns numbers into text, once it has passed max, nullif, a subquery or a UNION."""

# H5. The greatest of 7 and 10 is then '7'. --control gives the column a number.

import sys

from harness import cluster, finish

QUERIES = [
    "SELECT max(coalesce(nullif(quote, 0), price)) FROM jobs",
    "SELECT max(coalesce((SELECT quote FROM jobs o WHERE o.id = jobs.id), price)) FROM jobs",
    "SELECT max(x) FROM (SELECT coalesce(max(quote), max(price)) x FROM jobs GROUP BY id) q",
    "SELECT max(x) FROM (SELECT quote x FROM jobs UNION ALL SELECT quote FROM jobs"
    " UNION ALL SELECT price FROM jobs) q",
    "WITH RECURSIVE one AS (SELECT 1) SELECT max(coalesce(quote, price)) FROM jobs, one",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, quote, price INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL, 7), (2, NULL, 10)")
    if "--control" in sys.argv:
        c.rows("acme", "INSERT INTO jobs VALUES (3, 1, 1)")
    answers = {sql: c.lake("field", sql) for sql in QUERIES}
    wrong = [f"{sql}: expected [[10]], got {got}" for sql, got in answers.items() if got != [[10]]]
    finish(not wrong, "\n".join(wrong) or "each finds 10")
