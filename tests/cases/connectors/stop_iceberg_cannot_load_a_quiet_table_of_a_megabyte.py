"""Iceberg refuses a table for as long as it has over 1 MiB in a shared file outside shard 0."""

# H4. A smaller file is read whole as it is opened, which is what the control has. Nothing here asks
# for compaction, and the writes to `ticks` only bring the next shredding sooner.

import sys

from connectors_kit import settle
from harness import Failure, call, cluster, finish, until

SCHEMA = "CREATE TABLE photos(id INTEGER PRIMARY KEY, image BLOB); CREATE TABLE ticks(n);"
NAMES = [f"workspace-{n}" for n in range(8)]
BYTES = 100 if "--control" in sys.argv else 100_000
PHOTOS = 12

with cluster("--set", "lake.shards = 32") as c:
    c.publish("field", 1, SCHEMA)
    for name in NAMES:
        c.create(name, "field")
        values = ", ".join([f"(randomblob({BYTES}))"] * PHOTOS)
        c.rows(name, f"INSERT INTO photos(image) VALUES {values}")
    settle(c, "field")
    written = c.manage("GET", "lake")["snapshot"]
    namespace = f"{c.url}/iceberg/v1/namespaces/field"

    def is_shown() -> bool:
        for each in NAMES:
            c.rows(each, "INSERT INTO ticks VALUES (1)")
        try:
            properties = call("GET", namespace, None, c.token)["properties"]
        except Failure:
            return False
        return int(properties["tidewater.snapshot"]) >= int(written)

    assert until(is_shown, 90)
    try:
        table = call("GET", f"{namespace}/tables/photos", None, c.token)
    except Failure as failure:
        finish(False, f"the table can't be loaded: {failure}")
    rows = int(table["metadata"]["snapshots"][0]["summary"]["total-records"])
    finish(rows == PHOTOS * len(NAMES), f"the table is loaded with {rows} rows")
