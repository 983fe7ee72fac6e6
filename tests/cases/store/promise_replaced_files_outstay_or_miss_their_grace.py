"""After a kill of the lake nodes, replaced files go before their grace ends, or never (H19)."""

import time

from disks_kit import S3
from harness import cluster, finish, until
from nodes import find, kill, start

store = S3()


def files() -> set[str]:
    return {key for key in list(store.objects) if key.endswith(".parquet")}


with cluster(*store.flags(), "--set", "lake.grace_seconds = 30") as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    began = time.monotonic()
    for n in range(5):
        c.rows("acme", f"INSERT INTO jobs VALUES ({n})")
        c.lake("field", "SELECT count(*) FROM jobs")
    fresh = files()
    assert fresh
    c.manage("POST", "lake/compact", {})
    lakes = [node for node in find(c, "lake") if node["role"] == "lake"]
    kill(lakes)
    start(c, lakes)
    until(lambda: not fresh <= files(), 120)
    first = time.monotonic() - began
    gone = until(lambda: not fresh & files(), 120)
    finish(first > 29 and gone, f"the first went after {first:.0f} s. All have gone: {gone}")
