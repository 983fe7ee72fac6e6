"""Once a column has changed its type, DuckDB's `SELECT * FROM jobs LIMIT 10` fails for good, even after the advised pg_clear_cache().

It breaks "An attached DuckDB" in docs/analysts.md, and E2. With --control, `hours` becomes 2 and not 1.5.
"""

from typing import Any

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

QUERY = "SELECT * FROM pg.jobs LIMIT 10"

with cluster() as c:

    def attach() -> Any:
        settle(c, "field")
        duck = duckdb_with("postgres_scanner")
        duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
        return duck

    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 1)")
    with attach() as earlier:
        earlier.execute(QUERY).fetchall()
    c.rows("acme", f"UPDATE jobs SET hours = {2 if CONTROL else 1.5}")
    with attach() as duck:
        duck.execute("CALL pg_clear_cache()")
        try:
            rows = duck.execute(QUERY).fetchall()
        except need("duckdb").Error as error:
            finish(False, f"a new DuckDB gets:{str(error).partition('ERROR: ')[2].rstrip()}")
    finish(len(rows) == 1, f"it gets {len(rows)} row")
