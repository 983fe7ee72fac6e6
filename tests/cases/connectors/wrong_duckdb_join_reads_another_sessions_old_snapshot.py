"""A DuckDB attached with ISOLATION_LEVEL 'READ COMMITTED' joins a table at the old snapshot of another DuckDB's open transaction.

It has just read n = 1 from that table, and its join then reads n = 0, with no error. The table has had two changes of type.
With --control, the other DuckDB has committed.

Promises H4, P4 and P5. A refusal to read outside the transaction passes.
"""

from typing import Any

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

SCHEMA: str = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INT, hours, miles);
CREATE TABLE bills(id INTEGER PRIMARY KEY, n INT);
CREATE TRIGGER billed AFTER UPDATE ON jobs BEGIN UPDATE bills SET n = new.n; END;
INSERT INTO jobs VALUES (1, 0, 1, 1); INSERT INTO bills VALUES (1, 0);"""
JOIN: str = "SELECT j.n, b.n FROM pg.jobs j JOIN pg.bills b USING (id)"

with cluster() as c:

    def attach(options: str = "") -> Any:
        settle(c, "field")
        duck = duckdb_with("postgres_scanner")
        duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres{options})")
        duck.execute("FROM pg.jobs").fetchall()
        return duck

    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    for column in "hours", "miles":
        attach().close()
        c.rows("acme", f"UPDATE jobs SET {column} = 1.5")
    with attach() as other:
        other.execute("BEGIN; SELECT n FROM pg.jobs").fetchall()
        other.execute("COMMIT" if CONTROL else "SELECT 1")
        c.rows("acme", "UPDATE jobs SET n = 1")
        with attach(", ISOLATION_LEVEL 'READ COMMITTED'") as duck:
            assert duck.execute("SELECT n FROM pg.jobs").fetchall() == [(1,)]
            try:
                got = {duck.execute(JOIN).fetchall()[0] for _ in range(5)}
            except need("duckdb").Error as error:
                finish("outside its transaction" in str(error), f"refused: {error}")
    finish(got == {(1, 1)}, f"the joins give {got}, and both tables have 1")
