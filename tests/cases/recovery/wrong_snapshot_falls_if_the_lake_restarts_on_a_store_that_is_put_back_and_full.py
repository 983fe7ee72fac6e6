"""The newest snapshot's id falls, if the lake restarts on a store that lacks one commit and takes no puts.

The lake was cut off from the edges, so none of them has heard of it. A store that is only full must go on being read, even
when the committer dies.
"""

import time

from disks_kit import Request
from harness import finish, until
from known_kit import IDS, JOBS, regions
from nodes import dev, find, kill, start
from slow_store_kit import Store
from swap_kit import newest


def refuse(request: Request) -> bool:
    if request.command == "PUT":
        request.refuse(507, "XMinioStorageFull")
    return request.command == "PUT"


store = Store()
with regions(1, *store.flags(), "--lakes", 2) as c:
    key = next(it for it in store.objects if it.endswith("head"))
    take_puts = store.meddle
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.lake("field", IDS)
    for dead, alive in ("lake-1", "lake-2"), ("lake-2", "lake-1"):
        assert until(lambda: newest(c, "lake-1") and newest(c, "lake-2"), 60)
        store.meddle = refuse
        time.sleep(1)  # for a put that is on its way
        before = newest(c, dead)
        kill(find(c, dead))
        assert until(lambda it=alive: newest(c, it), 60), f"{alive} reads nothing in a full store"  # type: ignore[misc]
        assert newest(c, alive) >= before
        store.meddle = take_puts
        assert until(lambda it=alive, then=before: newest(c, it) > then, 60)  # type: ignore[misc]
        start(c, find(c, dead))

    assert until(lambda: newest(c, "lake-1") and newest(c, "lake-2"), 60)
    for lake in "lake-1", "lake-2":
        dev(c, "cut", lake, "us-east")
    time.sleep(2)  # for a commit that is on its way
    old, then = store.objects[key], newest(c, "lake-1")
    kill(find(c, "lake-1"))  # the committer, so that ids jump
    start(c, find(c, "lake-1"))
    assert until(lambda: newest(c, "lake-1") > then, 60)
    before = newest(c, "lake-1")
    kill(find(c, "lake"))
    time.sleep(0.2)
    store.meddle, store.objects[key] = refuse, old
    start(c, find(c, "lake"))
    dev(c, "heal")
    if until(lambda: 0 < newest(c, "lake-1") < before, 20):
        finish(False, f"the newest snapshot fell from {before} to {newest(c, 'lake-1')}")
finish(True, "no snapshot fell")
