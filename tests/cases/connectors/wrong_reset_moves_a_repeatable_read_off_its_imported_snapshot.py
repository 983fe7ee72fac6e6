"""A repeatable-read transaction loses its imported snapshot at `RESET tidewater.at`, and silently reads the newest.

Promise H20. With --control, the transaction takes its snapshot by a first query, and keeps it.
"""

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
COUNT = "SELECT count(*) FROM jobs"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    settle(c, "field")
    url = postgres_url(c, "field")
    with psycopg.connect(url, autocommit=True) as main, psycopg.connect(url, autocommit=True) as pg:
        for each in main, pg:
            each.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        if not CONTROL:
            (snapshot,) = main.execute("SELECT pg_export_snapshot()").fetchone()
            pg.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        first = pg.execute(COUNT).fetchone()[0]
        c.rows("acme", "INSERT INTO jobs VALUES (1)")
        settle(c, "field")
        pg.execute("RESET tidewater.at")
        second = pg.execute(COUNT).fetchone()[0]
    finish(first == second, f"one transaction counted {first} rows and then {second}")
