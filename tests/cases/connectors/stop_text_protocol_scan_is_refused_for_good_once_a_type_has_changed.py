"""Once a column has become a double, a new DuckDB's `postgres_scan` in the text protocol can never read it.

It was told double, but the error says bigint, and pg_clear_cache() doesn't help. The manual admits an error on a connection
that has not read the catalogs, but `postgres_scan` always scans on such a one.

Promises H4 and E2.

Cause: in duckdb/scan.rs, `serving_all` picks bigint from generation 0. With --control, the protocol is binary.
"""

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours)")
    c.create("acme", "field")
    query: str = f"SELECT hours FROM postgres_scan('{postgres_url(c, 'field')}', 'public', 'jobs')"
    for hours in 1, 1.5:
        c.rows("acme", f"REPLACE INTO jobs VALUES (1, {hours})")
        settle(c, "field")
        with duckdb_with("postgres_scanner") as duck:
            duck.execute(f"SET pg_use_text_protocol = {not CONTROL}; CALL pg_clear_cache()")
            try:
                assert duck.execute(query).fetchall() == [(hours,)]
            except need("duckdb").Error as error:
                finish(False, str(error).strip())
    finish(True, "each new DuckDB read the column")
