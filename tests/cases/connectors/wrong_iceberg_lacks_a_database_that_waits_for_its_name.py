"""At one snapshot, Iceberg lacks a database that the query API has as `NAME#ID`."""

# H4. The control cuts no region off, so the old database's delete reaches the lake.

import time
from typing import Any

from connectors_kit import CONTROL, need
from harness import Rows, finish, until
from known_kit import JOBS, query, regions
from nodes import dev

need("pyarrow")
rest = need("pyiceberg.catalog.rest")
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
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'new')")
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
    got = sorted([row["_db"], row["title"]] for row in jobs.scan().to_arrow().to_pylist())
    finish(got == ours_at(jobs), f"Iceberg gives {got} and the query API {ours_at(jobs)}")
