"""Past a bucket's quota, nobody deletes the replaced files of a dead lake node's shard, so the lake stays stopped.

H19: they go "even if the node that replaced it has died". A shard passes to another node only by a commit.
The store takes puts again once each shard has lost a file. With --control, the node lives.
"""

from disks_kit import IS_CONTROL, S3, Request
from harness import cluster, finish, until
from known_kit import IDS, JOBS, query
from nodes import find, kill

store = S3()
files: dict[str, set[str]] = {}


def files_by_shard() -> dict[str, set[str]]:
    with store.lock:
        keys = [key for key in store.objects if key.endswith("parquet")]
    return {shard: {key for key in keys if f"shards/{shard}/" in key} for shard in "0123"}


def refuse_if_full(request: Request) -> bool:
    now = files_by_shard()
    if request.command == "PUT" and any(old and old <= now[n] for n, old in files.items()):
        request.refuse(400, "XMinioAdminBucketQuotaExceeded")
    elif request.command in ("DELETE", "POST") and not may_delete:
        request.refuse(403, "AccessDenied")
    else:
        return False
    return True


store.meddle, may_delete = refuse_if_full, True
settings = ["--set", "lake.grace_seconds = 5", "--set", "lake.shards = 4"]
with cluster(*store.flags(), *settings, "--lakes", 2, "--edge-threads", 1) as c:
    c.publish("field", 1, JOBS)
    databases = [f"db-{n}" for n in range(16)]
    for db in databases:
        c.create(db, "field")
    for table in ("first", "second"):
        for db in databases:
            c.rows(db, f"CREATE TABLE {table} AS SELECT 1 AS n")
        c.lake("field", IDS)
        may_delete = table == "first"
        c.manage("POST", "lake/compact", {})
    files = files_by_shard()
    if not IS_CONTROL:
        kill(find(c, "lake-2"))
    may_delete = True
    c.rows("db-0", "INSERT INTO jobs(id) VALUES (1)", patience=60)
    finish(
        until(lambda: (query(c, IDS) or {}).get("rows") == [[1]], 60),
        "expected the lake to free the store and go on",
    )
