"""The newest snapshot's id falls, if the store is put back and takes no puts, and the lake nodes lose or put back their disks.

The lake was cut off from the edges, so none of them has heard of the lost snapshots.
"""

import shutil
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


def lose(file: Path, _: bytes) -> None:
    shutil.rmtree(file.parent)


def put_back(file: Path, old: bytes) -> None:
    file.write_bytes(old)


for mishap in lose, put_back:
    store = Store()
    with regions(1, *store.flags(), "--lakes", 2) as c:
        key, take_puts = next(it for it in store.objects if it.endswith("head")), store.meddle
        c.publish("field", 1, JOBS)
        c.create("acme", "field")
        c.lake("field", IDS)
        assert until(lambda: newest(c, "lake-1") and newest(c, "lake-2"), 60)
        for lake in "lake-1", "lake-2":
            dev(c, "cut", lake, "us-east")
        time.sleep(2)  # for a commit that is on its way
        files = {it: it.read_bytes() for it in c.folder.glob("lake-*/snapshot")}
        assert len(files) == 2
        old, then = store.objects[key], newest(c, "lake-1")
        for lake in "lake-1", "lake-2":  # one is the committer, so ids jump
            kill(find(c, lake))
            start(c, find(c, lake))
            assert until(lambda it=lake: newest(c, it), 60)  # type: ignore[misc]
        before = newest(c, "lake-1")
        assert before > then
        kill(find(c, "lake"))
        time.sleep(0.2)
        store.meddle, store.objects[key] = refuse, old
        for file, content in files.items():
            mishap(file, content)
        start(c, find(c, "lake"))
        dev(c, "heal")
        if until(lambda it=before: 0 < newest(c, "lake-1") < it, 20):  # type: ignore[misc]
            finish(
                False, f"{mishap.__name__}: the newest fell from {before} to {newest(c, 'lake-1')}"
            )
        store.meddle = take_puts
        assert until(lambda it=before: newest(c, "lake-1") > it, 60)  # type: ignore[misc]
finish(True, "no snapshot fell")
