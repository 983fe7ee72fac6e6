"""Once a column has changed its type, an attached DuckDB's joins of that table read two snapshots.

Promises H20, H4 and P4. Every transaction sets `jobs.n` and `bills.n` alike. With --control, no type changes.
"""

from typing import Any

from connectors_kit import CONTROL, duckdb_with, postgres_url, settle
from harness import cluster, finish

SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INTEGER, hours, miles);
CREATE TABLE bills(id INTEGER PRIMARY KEY, n INTEGER);
CREATE TRIGGER billed AFTER UPDATE ON jobs BEGIN UPDATE bills SET n = new.n; END;
INSERT INTO jobs VALUES (1, 0, 1, 1);
INSERT INTO bills VALUES (1, 0);
"""
NEW = 2 if CONTROL else 1.5

with cluster() as c:

    def attach(threads: int) -> Any:
        settle(c, "field")
        duck = duckdb_with("postgres_scanner")
        duck.execute(f"SET threads = {threads}")
        duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
        return duck

    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    with attach(1) as earlier:
        earlier.execute("FROM pg.jobs").fetchall()
    torn = []
    c.rows("acme", f"UPDATE jobs SET hours = {NEW}")
    join = "SELECT j.n - b.n, hours FROM pg.jobs j JOIN pg.bills b USING (_db, id)"
    for threads in 1, 4:
        with attach(threads) as duck:
            duck.execute("BEGIN; FROM pg.bills").fetchall()
            c.rows("acme", "UPDATE jobs SET n = n + 1")
            settle(c, "field")
            if (got := duck.execute(join).fetchall()) != [(0, NEW)]:
                torn.append(f"{got} after hours changed, with {threads} threads")
            duck.execute("ROLLBACK")
    finish(not torn, "; ".join(torn) or "each join read one snapshot")
