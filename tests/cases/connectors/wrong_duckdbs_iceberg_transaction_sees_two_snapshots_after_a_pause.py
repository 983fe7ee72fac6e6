"""A statement or transaction of DuckDB that pauses between two Iceberg tables reads them at two snapshots.

P4 and H4. The later snapshot is older than the transaction, but the catalog takes it in only during the pause.
"""

import time

from connectors_kit import duckdb_with, settle, settle_iceberg
from harness import cluster, finish, until

SCHEMA = """
CREATE TABLE debits(cents INTEGER);
CREATE TABLE credits(cents INTEGER);
CREATE TRIGGER balance AFTER INSERT ON debits BEGIN INSERT INTO credits VALUES (new.cents); END;
"""

with cluster() as c, duckdb_with("httpfs", "avro", "iceberg") as duck:

    def total(table: str) -> int:
        return int(duck.execute(f"SELECT sum(cents) FROM lake.field.{table}").fetchone()[0] or 0)

    def reaches(cents: int) -> bool:
        settle_iceberg(c, "field")
        time.sleep(1)
        return total("debits") == cents

    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO debits VALUES (1)")
    settle_iceberg(c, "field")
    duck.execute(f"ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{c.url}/iceberg', TOKEN 'none')")
    assert until(lambda: reaches(1), 90)
    c.rows("acme", "INSERT INTO debits VALUES (1)")
    settle(c, "field")
    total("debits")
    c.manage("POST", "lake/compact")
    # An idle lake's newest snapshot would be shown, and that is younger than the transaction.
    c.rows("acme", "INSERT INTO debits VALUES (1)")
    settle(c, "field")
    duck.execute("BEGIN")
    debits = total("debits")
    time.sleep(4)
    settle(c, "field")
    credits = total("credits")
    duck.execute("COMMIT")
    assert until(lambda: reaches(3), 90), "it never moved on"
    finish(debits == credits, f"it found debits of {debits} and credits of {credits}")
