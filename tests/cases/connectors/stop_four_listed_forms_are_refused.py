"""Four queries that use only what the dialect lists get the engine's own errors."""

# H5. The answers are PostgreSQL's.

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
QUERIES = [
    ("SELECT DISTINCT ON (n) (SELECT max(id) FROM jobs) AS n FROM jobs ORDER BY n", [], [2]),
    ("SELECT sum(id) OVER (ORDER BY id ROWS %s PRECEDING) FROM jobs ORDER BY id", [1], [1, 3]),
    ("SELECT id FROM jobs WHERE id = ANY((SELECT 1) UNION (SELECT 3))", [], [1]),
    ("SELECT 1 FROM jobs HAVING 1 > 0", [], [1]),
    ("SELECT 1 FROM jobs WHERE id > 2 HAVING true OR false", [], [1]),
    ("SELECT 1 FROM jobs HAVING 1 < 0", [], []),
    ("SELECT id FROM jobs j WHERE EXISTS (SELECT 1 FROM jobs HAVING j.id > 1)", [], [2]),
    ("SELECT id FROM jobs WHERE id > ALL((SELECT 1) UNION (SELECT 0)) AND id < 9", [], [2]),
    ("SELECT sum(id) OVER w FROM jobs WINDOW w AS (ORDER BY id RANGE %s PRECEDING)", [0], [1, 2]),
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (2)")
    settle(c, "field")
    refused = []
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as db:
        for sql, values, expected in QUERIES:
            try:
                got = [row[0] for row in db.execute(sql, values)]
                assert got == expected, (sql, got)
            except psycopg.Error as error:
                refused.append(f"{sql}: {error}")
    finish(not refused, "\n".join([f"{len(refused)} queries were refused", *refused]))
