"""A backup's objects are copied into the bucket while the lake runs, and the erasure still reads as complete.

ER3. That may be done to mend a missing object. With --control, the backup is made after the erasure.
"""

from disks_kit import S3
from erasure_kit import CONTROL, JOBS, SECRET, completes, erase, quickly
from harness import cluster, finish, until
from spares import plain

store = S3()
with cluster(*store.flags(), *quickly(), "--lakes", 1) as c:

    def objects() -> dict[str, bytes]:
        with store.lock:
            return dict(store.objects)

    def holders() -> list[str]:
        return [key for key, body in objects().items() if SECRET.encode() in plain(key, body)]

    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.rows("acme", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    assert until(lambda: any(not it.startswith("spares/") for it in holders()), 60)
    backup = objects()
    erase(c, "acme")
    assert completes(c, "acme") and not holders()
    with store.lock:
        store.objects.update({} if CONTROL else backup | store.objects)
    assert completes(c, "acme")
    finish(not holders(), f"the erasure is complete, and these have its rows: {holders()}")
