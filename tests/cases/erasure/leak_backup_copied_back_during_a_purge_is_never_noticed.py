"""A backup's objects are copied into the bucket at the end of a purge, and the erasure is complete with its rows there.

ER3. The copy comes just after the purge has deleted those objects.
With --control, nothing is copied.
"""

import threading

from disks_kit import S3, Request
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
    backup, copied = objects(), threading.Event()

    def copy_once_they_are_gone(_: Request) -> bool:
        if not copied.is_set() and not holders():
            with store.lock:
                store.objects.update({} if CONTROL else backup | store.objects)
            copied.set()
        return False

    store.meddle = copy_once_they_are_gone
    erase(c, "acme")
    assert completes(c, "acme") and copied.is_set()
    finish(not holders(), f"the erasure is complete, and these have its rows: {holders()}")
