"""The query that finds its rows with an untyped parameter finds none through a server-side cursor."""

# H4, H5. postgres/describe.rs:39 (shown_in) gives no types unless the statement is a plain query, so nothing in a DECLARE
# is typed. psycopg's named cursors send that, as does SQLAlchemy's stream_results. The control has no cursor.

import sys

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
CASES = [("json_extract(d, '$.cost') > %s", "10"), ("done = %s", "true"), ("total > %s", "10.5")]

with cluster("--lakes", 1) as c:
    c.publish(
        "field",
        1,
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, d TEXT, done INT, price REAL, total AS (price * 2));",
    )
    c.create("acme", "field")
    c.rows(
        "acme",
        """INSERT INTO jobs VALUES (1, '{"cost": 20}', 1, 9.75), (2, '{"cost": 5}', 0, 2.5)""",
    )
    settle(c, "field")
    got = []
    with psycopg.connect(postgres_url(c, "field")) as db:
        for condition, value in CASES:
            with db.cursor(*([] if "--control" in sys.argv else ["rows"])) as cursor:
                got.append(
                    cursor.execute(f"SELECT id FROM jobs WHERE {condition}", [value]).fetchall()
                )
    finish(got == [[(1,)]] * 3, f"expected row 1 each time, got {got}")
