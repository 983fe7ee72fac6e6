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
    "SELECT max(coalesce(q, price)) FROM (SELECT min(quote) q FROM jobs) m, jobs",
    "SELECT max(x) FROM (SELECT coalesce(lag(quote) OVER (ORDER BY id), price) x FROM jobs) q",
    "SELECT max(coalesce(CASE WHEN id = 1 THEN quote END, price)) FROM jobs",
    "SELECT max(coalesce(greatest(quote, coalesce(quote, NULL)), price)) FROM jobs",
    "SELECT max(x) FROM (SELECT NULL x UNION SELECT quote FROM jobs UNION SELECT price FROM jobs) q",
    """WITH RECURSIVE w AS (SELECT id, quote, price FROM jobs WHERE id = 1 UNION ALL
       SELECT j.id, j.quote, j.price FROM jobs j JOIN w ON j.id = w.id + 1)
       SELECT max(coalesce(quote, price)) FROM w""",
]
# Here it has met real text, which stays text, and so comes after any number.
TEXTS = [
    "SELECT max(coalesce(coalesce(max_quote, '07'), 0)) FROM (SELECT max(quote) max_quote FROM jobs) m",
    "SELECT coalesce(lag(quote, 1, '07') OVER (ORDER BY id), 0) FROM jobs ORDER BY id LIMIT 1",
    "SELECT max(coalesce(x, 9)) FROM (SELECT max(quote) x FROM jobs UNION SELECT '07') q",
    """WITH RECURSIVE w AS (SELECT id, quote FROM jobs WHERE id = 1 UNION ALL
       SELECT id + 1, '07' FROM w WHERE id = 1) SELECT max(coalesce(quote, 9)) FROM w""",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, quote, price INT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL, 7), (2, NULL, 10)")
    if "--control" in sys.argv:
        c.rows("acme", "INSERT INTO jobs VALUES (3, 1, 1)")
    wrong = []
    for queries, expected in [(QUERIES, 10), (TEXTS * ("--control" not in sys.argv), "07")]:
        for sql in queries:
            got = c.lake("field", sql)
            wrong += [f"{sql}: expected {expected!r}, got {got}"] * (got != [[expected]])
    finish(not wrong, "\n".join(wrong) or "each finds 10")
