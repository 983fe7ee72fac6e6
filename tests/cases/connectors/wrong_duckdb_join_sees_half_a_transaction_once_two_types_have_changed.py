"""Once two columns have changed their types in turn, an attached DuckDB's joins of that table read two snapshots.

Promises H20, H4 and P4. Every transaction sets `jobs.n` and `bills.n` alike. After the second change the join may be
refused, but then it must be answered for a new token, as the refusal says.
"""

from typing import Any

from connectors_kit import duckdb_with, need, new_tokens_url, settle
from harness import cluster, finish

SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INTEGER, hours, miles);
CREATE TABLE bills(id INTEGER PRIMARY KEY, n INTEGER);
CREATE TRIGGER billed AFTER UPDATE ON jobs BEGIN UPDATE bills SET n = new.n; END;
INSERT INTO jobs VALUES (1, 0, 1, 1);
INSERT INTO bills VALUES (1, 0);
"""

with cluster("--auth") as c:

    def attach(url: str, threads: int) -> Any:
        settle(c, "field")
        duck = duckdb_with("postgres_scanner")
        duck.execute(f"SET threads = {threads}")
        duck.execute(f"ATTACH '{url}' AS pg (TYPE postgres, READ_ONLY)")
        return duck

    def check_joins(url: str, column: str, may_refuse: bool) -> None:
        join = f"SELECT j.n - b.n, {column} FROM pg.jobs j JOIN pg.bills b USING (_db, id)"
        for threads in 1, 4:
            with attach(url, threads) as duck:
                duck.execute("BEGIN; FROM pg.bills").fetchall()
                c.rows("acme", "UPDATE jobs SET n = n + 1")
                settle(c, "field")
                try:
                    if (got := duck.execute(join).fetchall()) != [(0, 1.5)]:
                        torn.append(f"{got} after {column} changed, with {threads} threads")
                except need("duckdb").Error as error:
                    assert may_refuse and "Attach with a new token" in str(error), error

    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    first, torn = new_tokens_url(c, "field"), list[str]()
    with attach(first, 1) as earlier:
        earlier.execute("FROM pg.jobs").fetchall()
    for column in "hours", "miles":
        c.rows("acme", f"UPDATE jobs SET {column} = 1.5")
        check_joins(first, column, may_refuse=column == "miles")
    check_joins(new_tokens_url(c, "field"), "miles", may_refuse=False)
    finish(not torn, "; ".join(torn) or "each join read one snapshot")
