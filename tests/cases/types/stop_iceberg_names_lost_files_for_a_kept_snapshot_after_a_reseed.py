"""After the store was put back and reseeded, each new Iceberg load of a snapshot that the store has kept names files that are gone.

H26, R6. With --control, the table is not loaded between the backup and the loss.
"""

import time

import nodes
from connectors_kit import CONTROL, need, settle_iceberg
from harness import call, cluster, finish, until

RestCatalog = need("pyiceberg.catalog.rest").RestCatalog

with cluster("--lakes", 1) as c:

    def count() -> int | str:
        try:
            table = RestCatalog("lake", uri=f"{c.url}/iceberg", token="none").load_table(
                f"field@{kept}.jobs"
            )
            return table.scan().to_arrow().num_rows
        except Exception as error:
            return repr(error)[:150]

    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    settle_iceberg(c, "field")
    kept = call("GET", f"{c.url}/iceberg/v1/namespaces/field", None, None)["properties"][
        "tidewater.snapshot"
    ]
    store = nodes.find(c, "store")
    nodes.back_up(store)
    c.rows("acme", "INSERT INTO jobs VALUES (2)")
    settle_iceberg(c, "field")
    assert CONTROL or count() == 1

    nodes.kill(store)
    nodes.put_back(store)
    nodes.start(c, store)
    time.sleep(6)
    assert until(lambda: c.cli("lake", "reseed", "--yes").returncode == 0, 60)
    assert c.lake("field", "SELECT count(*) FROM jobs", int(kept)) == [[1]]
    until(lambda: count() == 1, 60)
    finish(count() == 1, f"SQL reads snapshot {kept}, and a new Iceberg load gives {count()}")
