"""At one snapshot, Iceberg lacks a database that the query API has as `NAME#ID`."""

# H4. The control cuts no region off, so the old database's delete reaches the lake.

import time
from typing import Any

from connectors_kit import CONTROL, duckdb_with, need
from harness import Rows, finish, until
from known_kit import JOBS, query, regions
from nodes import dev

need("pyarrow")
rest, polars = need("pyiceberg.catalog.rest"), need("polars")
SQL = "SELECT _db, title FROM jobs ORDER BY 1, 2"

with regions(3, "--lakes", 1) as c:
    c.publish("field", 1, JOBS)
    c.manage("PUT", "databases/acme", {"region": "eu-west", "app": "field"})
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'old')")
    assert c.lake("field", SQL) == [["acme", "old"]]
    if not CONTROL:
        dev(c, "cut", "eu-west", "lake")
    c.manage("DELETE", "databases/acme")
    c.manage("PUT", "databases/acme", {"region": "us-east", "app": "field"})
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'new'), (2, 'gone')")
    c.rows("acme", "DELETE FROM jobs WHERE id = 2")
    assert until(lambda: "new" in str(query(c, SQL)), 30)

    def load() -> Any:
        c.manage("POST", "lake/compact", {})
        time.sleep(1.5)
        catalog = rest.RestCatalog("lake", uri=f"{c.url}/iceberg", token="none")
        return catalog.load_table("field.jobs")

    def ours_at(table: Any) -> Rows:
        return c.lake("field", SQL, table.current_snapshot().snapshot_id)

    assert until(lambda: "new" in str(ours_at(load())), 60)
    jobs = load()
    duck = duckdb_with("httpfs", "avro", "iceberg")
    duck.execute(f"ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{c.url}/iceberg', TOKEN 'none')")
    ours = ours_at(jobs)
    [name] = [name for name, title in ours if title == "new"]
    everything = [
        [[row["_db"], row["title"]] for row in jobs.scan().to_arrow().to_pylist()],
        polars.scan_iceberg(jobs, reader_override="native").select("_db", "title").collect().rows(),
        duck.execute(SQL.replace("jobs", "lake.field.jobs")).fetchall(),
    ]
    got = [sorted(map(list, rows)) for rows in everything]
    if got != [ours] * 3:
        finish(False, f"Iceberg gives {got} and the query API {ours}")
    found = jobs.scan(row_filter=f"_db = '{name}'").to_arrow()["title"].to_pylist()
    finish(found == ["new"], f"{name} has {found}")
