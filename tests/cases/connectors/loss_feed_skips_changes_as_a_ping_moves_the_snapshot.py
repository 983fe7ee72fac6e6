"""A keep-alive between the feed's query and `SHOW tidewater.snapshot` makes it skip changes."""

# H3. A query that reads no table must not move that setting. The control sends no `SELECT 1`.

from connectors_kit import CONTROL, need, postgres_url, settle
from harness import cluster, finish

psycopg = need("psycopg")
FEED = "SELECT id FROM history.jobs WHERE _snapshot > {} ORDER BY _db_id, _lsn, _seq"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    settle(c, "field")
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as connection:
        got = connection.execute(FEED.format(0)).fetchall()
        c.rows("acme", "INSERT INTO jobs VALUES (2)")
        settle(c, "field")
        if not CONTROL:
            connection.execute("SELECT 1")
        after = connection.execute("SHOW tidewater.snapshot").fetchone()[0]
        got += connection.execute(FEED.format(after)).fetchall()
    finish(got == [(1,), (2,)], f"expected the changes of rows 1 and 2, got {got}")
