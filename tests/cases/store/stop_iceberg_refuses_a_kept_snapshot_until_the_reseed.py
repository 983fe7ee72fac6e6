"""After the store is put back, Iceberg refuses even a snapshot that it has kept, until the reseed.

P5. A snapshot that was lost must still be refused. So must the kept one, once a database has been erased and the
store lacks that erasure.
"""

import nodes
from connectors_kit import need, settle_iceberg
from harness import Failure, call, cluster, finish, until

need("pyarrow")
rest = need("pyiceberg.catalog.rest")

with cluster("--lakes", 1, "--set", "lake.shards = 1") as c:

    def refusal(snapshot: object) -> str:
        try:
            call("GET", f"{c.url}/iceberg/v1/namespaces/field@{snapshot}/tables/jobs", None, None)
        except Failure as failure:
            return str(failure)
        return ""

    def write(note: str) -> object:
        c.rows("acme", f"INSERT INTO jobs(note) VALUES ('{note}')")
        settle_iceberg(c, "field")
        return catalog.load_namespace_properties("field")["tidewater.snapshot"]

    def put_store_back() -> None:
        lake = nodes.find(c, "lake", "store")
        nodes.kill(lake)
        nodes.put_back(nodes.find(c, "store"))
        nodes.start(c, lake)
        assert until(lambda: "the lake has stopped" in c.cli("status").stdout, 90)

    catalog = rest.RestCatalog("lake", uri=f"{c.url}/iceberg", token="none")
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note TEXT)")
    c.create("acme", "field")
    kept = write("kept")
    nodes.back_up(nodes.find(c, "store"))
    lost = write("later")
    put_store_back()
    if refused := refusal(kept):
        finish(False, f"the load was refused: {refused}")
    rows = catalog.load_table(f"field@{kept}.jobs").scan().to_arrow().to_pylist()
    assert [row["note"] for row in rows] == ["kept"], rows
    assert refusal(lost), "a lost snapshot was loaded"

    c.manage("POST", "lake/reseed", {"yes": True})
    nodes.back_up(nodes.find(c, "store"))
    c.cli("db", "erase", "acme", "--yes").check_returncode()
    settle_iceberg(c, "field")
    put_store_back()
    refused = refusal(kept)
    finish(
        bool(refused), f"after an erasure that the store lacks, the load got: {refused or 'rows'}"
    )
