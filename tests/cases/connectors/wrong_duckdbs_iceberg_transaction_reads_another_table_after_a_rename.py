"""DuckDB's Iceberg transaction, and its `AT (TIMESTAMP …)`, get another table's past rows once a release has given that the name.

H4 and H13: "DuckDB's statements and transactions keep to one even then, or fail". An error passes.
With --control, the release renames nothing.
"""

import time

from connectors_kit import CONTROL, duckdb_with, need, settle_iceberg
from harness import cluster, finish, now

SWAP = "ALTER TABLE prices RENAME TO old_prices; ALTER TABLE drafts RENAME TO prices"

with cluster("--lakes", 1) as c, duckdb_with("httpfs", "avro", "iceberg") as duck:

    def read(source: str) -> int | None:
        try:
            return int(duck.execute(f"SELECT cents FROM lake.field.{source}").fetchone()[0])
        except need("duckdb").Error:
            return None

    tables = {"orders": 1, "prices": 1, "drafts": 999}
    c.publish("field", 1, "".join(f"CREATE TABLE {it}(cents INTEGER);" for it in tables))
    c.create("acme", "field")
    for table, cents in tables.items():
        c.rows("acme", f"INSERT INTO {table} VALUES ({cents})")
    settle_iceberg(c, "field")
    duck.execute(f"ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{c.url}/iceberg', TOKEN 'none')")
    then = now()
    duck.execute("BEGIN")
    assert read("orders") == 1
    c.rows("acme", "UPDATE drafts SET cents = 2")
    c.publish("field", 2, "CREATE INDEX i ON prices(cents)" if CONTROL else SWAP)
    settle_iceberg(c, "field")
    time.sleep(1)
    got = [read("prices")]
    duck.execute("ROLLBACK")
    got.append(read(f"prices AT (TIMESTAMP => TIMESTAMP '{then}')"))
    finish(set(got) <= {1, None}, f"prices held 1 then and hold 2 now, and DuckDB reads {got}")
