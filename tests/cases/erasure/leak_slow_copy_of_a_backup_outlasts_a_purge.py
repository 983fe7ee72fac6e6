"""A copy of a backup into the bucket begins during a purge and ends after it, and the erasure is complete with its rows there.

ER3. The copy comes to the old mark while the bucket still has it, and to the old files once it has gone.
With --control, the whole copy is made after the purge.
"""

from disks_kit import S3
from erasure_kit import CONTROL, JOBS, SECRET, completes, erase, quickly
from harness import cluster, finish, until

store = S3()
with cluster(*store.flags(), *quickly(), "--lakes", 1) as c:

    def objects() -> dict[str, bytes]:
        with store.lock:
            return dict(store.objects)

    def holders() -> list[str]:
        return [key for key, body in objects().items() if SECRET.encode() in body]

    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.rows("acme", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    assert until(lambda: holders() and any("cleared/" in key for key in objects()), 60)
    backup = objects()
    erase(c, "acme")
    late = {key: body for key, body in backup.items() if CONTROL or "cleared/" not in key}
    assert completes(c, "acme") and not holders()
    with store.lock:
        store.objects.update(late | store.objects)
    assert completes(c, "acme")
    finish(not holders(), f"the erasure is complete, and these have its rows: {holders()}")
