"""Past a bucket's quota, a restarted lake node reads nothing, and a restarted cluster frees nothing."""

# H16 and H19. The store refuses as MinIO does, and takes puts again once a file has been deleted.

from disks_kit import S3, Request
from harness import cluster, finish, until
from known_kit import IDS, JOBS, query
from nodes import find, kill, start

store = S3()
files: set[str] = set()


def refuse_if_full(request: Request) -> bool:
    with store.lock:
        is_full = request.command == "PUT" and bool(files) and files <= set(store.objects)
    if is_full:
        request.refuse(400, "XMinioAdminBucketQuotaExceeded")
    elif request.command in ("DELETE", "POST") and files and not may_delete:
        request.refuse(503, "SlowDown")
        return True
    return is_full


store.meddle, may_delete = refuse_if_full, False
settings = ["--set", "lake.grace_seconds = 10", "--set", "lake.shards = 1"]
with cluster(*store.flags(), *settings, "--lakes", 1, "--edge-threads", 1) as c:

    def ids() -> object:
        return (query(c, IDS) or {}).get("rows")

    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    assert c.lake("field", IDS) == [[1]]
    c.manage("POST", "lake/compact", {})
    with store.lock:
        files = {key for key in store.objects if key.endswith("parquet")}
    assert files

    kill(find(c, "lake"))
    start(c, find(c, "lake"))
    if not until(lambda: ids() == [[1]], 60):
        finish(False, "expected a restarted lake node to read the full store")

    kill(find(c, "lake", "edge"))
    may_delete = True
    start(c, find(c, "lake", "edge"))
    c.rows("acme", "INSERT INTO jobs(id) VALUES (2)", patience=120)
    finish(until(lambda: ids() == [[1], [2]], 120), "expected the lake to free the store and go on")
