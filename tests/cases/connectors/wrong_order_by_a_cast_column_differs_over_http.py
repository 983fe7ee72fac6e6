"""Over HTTP, `SELECT DISTINCT ON (hours) hours::int` and `SELECT n::text … ORDER BY n LIMIT 2` give other rows than the Postgres port."""

# H4, H5. In PostgreSQL the name means the result column. 8820d842 moved name_inner_columns to the planner, but only
# postgres/connection.rs:108 calls sort_by_result_names. So over HTTP the same query now also answers differently
# inside `SELECT * FROM (…)` than alone. The control has aliases.

import sys

from connectors_kit import need, postgres_url
from harness import cluster, finish

psycopg = need("psycopg")
N, HOURS = ("AS n", "AS hours") if "--control" in sys.argv else ("", "")
QUERIES = [
    f"SELECT n::text {N} FROM jobs ORDER BY n LIMIT 2",
    f"SELECT DISTINCT ON (hours) hours::int {HOURS} FROM jobs ORDER BY hours",
]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(n INTEGER, hours REAL);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (9, 2.1), (10, 2.4), (100, 7.0)")
    http = [c.lake("field", it) for it in QUERIES]
    with psycopg.connect(postgres_url(c, "field")) as db:
        port = [[list(row) for row in db.execute(it)] for it in QUERIES]
    finish(http == port, f"the Postgres port gives {port}, and HTTP {http}")
