"""The newest snapshot's id falls, if the store is put back and takes no puts, and the lake nodes' earlier folders are moved back.

No file system is rolled back. Renaming a folder leaves its files' times of change as they were, so a node could take
the old id for the node's last. With --control the folders are copied back.
"""

import shutil
import sys
import time
from pathlib import Path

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


store, LAKES = Store(), ["lake-1", "lake-2"]
with regions(1, *store.flags(), "--lakes", 2) as c:
    key = next(it for it in store.objects if it.endswith("head"))
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.lake("field", IDS)
    assert until(lambda: all(newest(c, it) for it in LAKES), 60)
    for lake in LAKES:
        dev(c, "cut", lake, "us-east")
    for lake in LAKES:  # each goes on in a copy of its folder, as on a larger disk
        kill(find(c, lake))
        (c.folder / lake).rename(c.folder / f"{lake}.old")
        shutil.copytree(c.folder / f"{lake}.old", c.folder / lake)
        start(c, find(c, lake))
        assert until(lambda it=lake: newest(c, it), 60)
    time.sleep(2)
    old, then = store.objects[key], newest(c, "lake-1")
    for lake in LAKES:  # one is the committer, so ids jump
        kill(find(c, lake))
        start(c, find(c, lake))
        assert until(lambda it=lake: newest(c, it), 60)
    before = newest(c, "lake-1")
    assert before > then
    kill(find(c, "lake"))
    store.meddle, store.objects[key] = refuse, old
    for lake in LAKES:
        shutil.rmtree(c.folder / lake)
        put = shutil.copytree if "--control" in sys.argv else Path.rename
        put(c.folder / f"{lake}.old", c.folder / lake)
    start(c, find(c, "lake"))
    dev(c, "heal")
    if until(lambda: 0 < newest(c, "lake-1") < before, 25):
        finish(False, f"the newest fell from {before} to {newest(c, 'lake-1')}")
finish(True, "no snapshot fell")
