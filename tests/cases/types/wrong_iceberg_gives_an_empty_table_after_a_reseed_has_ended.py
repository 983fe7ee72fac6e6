"""After `lake reseed` has mended an emptied store and returned, Iceberg gives a full table as empty, or says that it doesn't exist, for up to half a minute.

H4, H13, P4. Every row was written 40 s before the loss, and no home ever lacked one. The reseed commits snapshots that have the app and
not yet its databases. Any other error passes. With --control, the store is restarted with its objects.
"""

import shutil
import time

import nodes
from connectors_kit import CONTROL, need, settle_iceberg
from harness import cluster, finish, until

RestCatalog = need("pyiceberg.catalog.rest").RestCatalog

with cluster("--lakes", 1) as c:

    def count() -> int | str | None:
        try:
            table = RestCatalog("lake", uri=f"{c.url}/iceberg", token="none").load_table(
                "field.jobs"
            )
            return table.scan().to_arrow().num_rows
        except Exception as error:
            return "no such table" if type(error).__name__ == "NoSuchTableError" else None

    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INTEGER)")
    c.create("acme", "field")
    c.rows(
        "acme",
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50000) INSERT INTO jobs SELECT i, i FROM n",
    )
    settle_iceberg(c, "field")
    assert count() == 50000
    time.sleep(40)

    stopped = nodes.find(c, "store", "lake")
    nodes.kill(stopped)
    if not CONTROL:
        shutil.rmtree(nodes.find(c, "store")[0]["dir"])
    nodes.start(c, stopped)
    time.sleep(6)
    assert until(lambda: c.cli("lake", "reseed", "--yes").returncode == 0, 60)
    ended, wrong = time.monotonic(), []
    while (got := count()) != 50000 and time.monotonic() < ended + 90:
        if got is not None:
            wrong.append((got, round(time.monotonic() - ended)))
        time.sleep(0.5)
    assert c.lake("field", "SELECT count(*) FROM jobs") == [[50000]]
    finish(
        not wrong,
        f"{len(wrong)} loads after the reseed were wrong. First and last (rows, seconds): {wrong[:1] + wrong[-1:]}",
    )
