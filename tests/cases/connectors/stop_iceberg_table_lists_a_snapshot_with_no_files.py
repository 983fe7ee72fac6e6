"""PyIceberg can't list a table's files, or read its last snapshot: one is made up, with no file."""

# H4. Each table's metadata now ends with snapshot 2^63-1, whose manifest list is never written.
# Whatever walks the snapshots, or takes the last or greatest, fails. All this worked in 0.3.0.
# The control reads only the current snapshot.

from collections.abc import Callable

from connectors_kit import CONTROL, need, settle_iceberg
from harness import cluster, finish

rest = need("pyiceberg.catalog.rest")

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1), (2)")
    settle_iceberg(c, "field")
    table = rest.RestCatalog("lake", uri=f"{c.url}/iceberg", token="none").load_table("field.jobs")
    reads: dict[str, Callable[[], object]] = {"scan": lambda: table.scan().to_arrow()}
    if not CONTROL:
        last = table.snapshots()[-1].snapshot_id
        reads["last snapshot"] = lambda: table.scan(snapshot_id=last).to_arrow()
        reads["all_files"] = table.inspect.all_files
        reads["all_manifests"] = table.inspect.all_manifests
    failed = []
    for name, read in reads.items():
        try:
            read()
        except OSError:
            failed.append(name)
    ids = [snapshot.snapshot_id for snapshot in table.snapshots()]
    finish(not failed, f"the snapshots are {ids}, and a file was missing for {failed or 'nothing'}")
