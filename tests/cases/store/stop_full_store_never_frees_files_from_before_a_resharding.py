"""After a resharding, a full store is never rid of the files that compaction has replaced, so the lake stays stopped.

All heirs have rewritten their parent's file, and its grace is over. Deleting it would bring the bucket
under its quota, as it does with no resharding.

Promise: "A file that compaction has replaced is deleted after `grace_seconds`" (lake.md, H19), and so P8.

The store refuses as MinIO does past a quota. `--seconds N` waits longer than the 150 s in which a
sweep comes. With --control, the lake isn't resharded.
"""

import sys
import time

from disks_kit import IS_CONTROL, S3, Request
from harness import cluster, finish, until
from nodes import ask_lake, find, kill, start

SECONDS = int(sys.argv[sys.argv.index("--seconds") + 1]) if "--seconds" in sys.argv else 150
store, quota = S3(), 1 << 40


def used() -> int:
    with store.lock:
        return sum(map(len, store.objects.values()))


def refuse_if_full(request: Request) -> bool:
    is_full = request.command == "PUT" and used() > quota
    if is_full:
        request.refuse(400, "XMinioAdminBucketQuotaExceeded")
    return is_full


store.meddle = refuse_if_full
settings = ["--set", "lake.grace_seconds = 15", "--set", "lake.shards = 1"]
with cluster(*store.flags(), *settings, "--lakes", 1, "--edge-threads", 1) as c:

    def load_and_compact(kilobytes: int) -> None:
        for db in databases:
            c.rows(db, f"INSERT INTO photos VALUES (randomblob({kilobytes} * 1000))")
        c.lake("field", "SELECT 1")
        c.manage("POST", "lake/compact", {})

    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    databases = [f"db-{n}" for n in range(8)]
    for name in databases:
        c.create(name, "field")
        # An own table, since an app's replaced files stay 15 minutes for Iceberg's readers.
        c.rows(name, "CREATE TABLE photos(body BLOB)")
    load_and_compact(500)
    assert until(lambda: used() < 5_000_000, 60), "the fresh files have not gone"

    if "--restart" in sys.argv:
        time.sleep(590)  # until the fence has passed the parent's file

    if not IS_CONTROL:
        c.manage("POST", "lake/reshard", {"shards": 2})
    load_and_compact(1)
    in_use = c.manage("GET", "lake")["bytes"]
    assert in_use < 5_000_000 and used() > 8_000_000
    quota = 7_000_000
    if "--restart" in sys.argv:
        kill(find(c, "lake", "edge"))
        start(c, find(c, "lake", "edge"))

    c.rows("db-0", "INSERT INTO jobs VALUES (1)", patience=120)
    finish(
        until(lambda: ask_lake(c, "field", "SELECT id FROM jobs")["rows"] == [[1]], SECONDS),
        f"expected the lake to go on once a grace of 15 s was over, and waited up to {SECONDS} s: "
        f"it uses {in_use} bytes, and the bucket has {used()} under a quota of {quota}",
    )
