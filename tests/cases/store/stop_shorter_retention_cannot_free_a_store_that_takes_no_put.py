"""A store that is past its quota stays full of history, though the retention has been shortened.

Nothing expires without a commit, and the lake keeps no spare room for one. With --control, there is no quota.
"""

from disks_kit import IS_CONTROL, S3, Request
from harness import cluster, finish, until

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
settings = ["lake.grace_seconds = 1", "lake.shards = 1", 'lake.retention = "77d"']
flags = [word for setting in settings for word in ("--set", setting)]
with cluster(*store.flags(), *flags, "--lakes", 1, "--edge-threads", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.rows("acme", "CREATE TABLE photos AS SELECT randomblob(1000000) AS body")
    c.rows("acme", "DELETE FROM photos")
    c.lake("field", "SELECT 1")
    c.manage("POST", "lake/compact", {})
    assert until(lambda: used() < 1_500_000, 60), "the fresh files have not gone"
    if not IS_CONTROL:
        quota = 990_000
    [file] = (it for it in c.folder.glob("*.toml") if "retention" in it.read_text())
    lines = file.read_text().splitlines()
    shortened = ('retention = "5s"' if it.startswith("retention") else it for it in lines)
    file.write_text("\n".join(shortened))
    finish(until(lambda: used() < 900_000, 60), f"the bucket still has {used()} bytes")
