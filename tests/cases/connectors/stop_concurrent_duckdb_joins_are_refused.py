"""Most joins of two DuckDBs that share a token are refused, once a table has had a change of type.

Each query is a plain join with no BEGIN. With --control, the two DuckDBs take turns.

Promises H4 and G4.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

SCHEMA: str = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours, miles);
CREATE TABLE bills(id INTEGER PRIMARY KEY, n INTEGER);
INSERT INTO jobs VALUES (1, 1, 1); INSERT INTO bills VALUES (1, 0);"""
JOIN: str = "SELECT sum(hours + n) AS total FROM pg.jobs JOIN pg.bills USING (_db, id)"

with cluster() as c:

    def attach() -> Any:
        settle(c, "field")
        duck = duckdb_with("postgres_scanner")
        duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
        duck.execute("FROM pg.jobs").fetchall()
        return duck

    def work(sql: str) -> list[str]:
        ends, deadline = list[str](), time.monotonic() + 10
        with attach() as duck:
            while time.monotonic() < deadline:
                try:
                    duck.execute(sql).fetchall()
                    ends.append("")
                except need("duckdb").Error as error:
                    ends.append(str(error).rpartition("ERROR: ")[2].strip())
                c.rows("acme", "UPDATE bills SET n = n + 1")
                time.sleep(0.1)
        return ends

    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    attach().close()
    c.rows("acme", "UPDATE jobs SET hours = 1.5, miles = 1.5")
    report = f"SELECT sum(sin(total + range)) FROM ({JOIN}), range(150000000)"
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        ends = [it for each in pool.map(work, [JOIN, report]) for it in each]
    errors = [it for it in ends if it]
    finish(not errors, f"{len(errors)} of {len(ends)} joins were refused: {errors[:1]}")
