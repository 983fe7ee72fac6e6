"""An erasure is called complete while a lake node that has lost the store still serves its rows to Iceberg's readers.

ER3. Iceberg's readers fetch whole files, and the node has those in its cache.

With --control, no link is cut.
"""

import sys
import time

import nodes
from erasure_kit import CONTROL, JOBS, SECRET, erase, erasure, fetch, parquet_values, quickly
from harness import SKIPPED, cluster, finish, until

try:
    from pyiceberg.catalog.rest import RestCatalog
except ImportError:
    print("needs pyiceberg")
    sys.exit(SKIPPED)

with cluster(*quickly()) as c:
    c.publish("field", 1, JOBS)
    for db, note in [("acme", SECRET), ("zenith", "kept")]:
        c.create(db, "field")
        c.rows(db, f"INSERT INTO jobs VALUES (1, '{note}')")
    c.lake("field", "SELECT 1")
    c.manage("POST", "lake/compact", {})
    time.sleep(2)
    table = RestCatalog("lake", uri=f"{c.url}/iceberg").load_table("field.jobs")
    paths = [it.file.file_path.removeprefix("s3:/") for it in table.scan().plan_files()]

    def served() -> list[str]:
        files = {
            (n["name"], it): fetch(n["url"], "GET", it)[1]
            for n in nodes.find(c, "lake")
            for it in paths
        }
        return [
            name + it
            for (name, it), file in files.items()
            if SECRET.encode() in b"".join(parquet_values(file))
        ]

    assert served()
    erase(c, "acme")
    if not CONTROL:
        nodes.dev(c, "cut", "lake-2", "store")
    through_other = nodes.through(c, nodes.find(c, "lake-1")[0])
    is_complete = until(lambda: [served(), erasure(through_other, "acme")["complete"]][1], 45)
    assert is_complete or not CONTROL
    until(lambda: not served(), 25)
    left = served()
    finish(
        not (is_complete and left), f"complete: {is_complete}, files served with its rows: {left}"
    )
