"""A backup's objects are copied into the bucket at the end of a purge, and the erasure is complete with its rows there.

ER3. The copy comes after the batch's last listing, and while the old mark is still there, so it brings back no mark.
With --control, nothing is copied.
"""

import threading

from disks_kit import S3, Request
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
    backup, copied = objects(), threading.Event()

    def copy_at_the_new_mark(request: Request) -> bool:
        if request.command == "PUT" and "cleared/" in request.key and request.key not in backup:
            with store.lock:
                store.objects.update({} if CONTROL else backup | store.objects)
            copied.set()
        return False

    store.meddle = copy_at_the_new_mark
    erase(c, "acme")
    assert completes(c, "acme") and copied.is_set()
    finish(not holders(), f"the erasure is complete, and these have its rows: {holders()}")
