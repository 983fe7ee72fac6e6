"""With `pg_use_text_protocol`, `postgres_scan_pushdown` loses rows for `ORDER BY … NULLS FIRST LIMIT`.

H4. It asks for the columns on one connection and scans on another, where nothing tells it from a client that wants
only the NULLs. With --control, it uses the binary protocol.
"""

from connectors_kit import CONTROL, duckdb_with, postgres_url, settle
from harness import cluster, finish

with cluster("--lakes", 1) as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL), (2, 10), (3, 20)")
    settle(c, "field")
    duck.execute(f"SET pg_use_text_protocol = {not CONTROL}")
    scan = f"postgres_scan_pushdown('{postgres_url(c, 'field')}', 'public', 'jobs')"
    rows = duck.execute(f"SELECT id FROM {scan} ORDER BY hours NULLS FIRST LIMIT 2").fetchall()
    finish(rows == [(1,), (2,)], f"it gave {rows}")
