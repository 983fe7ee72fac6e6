"""A lake node that has started since the last commit refuses queries of the present, once the store is full and the committer dies.

A store that is only full must go on being read. Commits hang while the node starts, so that none is announced to it.
"""

import threading

from disks_kit import Request
from harness import finish, until
from known_kit import IDS, JOBS, regions
from nodes import find, kill, start
from slow_store_kit import Store
from swap_kit import newest

committer_is_dead = threading.Event()


def hang_and_refuse(request: Request) -> bool:
    is_refused = request.command == "PUT" and (request.key == "head" or committer_is_dead.is_set())
    if is_refused:
        committer_is_dead.wait(120)
        request.refuse(507, "XMinioStorageFull")
    return is_refused


store = Store()
with regions(1, *store.flags(), "--lakes", 2) as c:
    c.publish("field", 1, JOBS)
    assert until(lambda: newest(c, "lake-1") and newest(c, "lake-2"), 60)
    kill(find(c, "lake-2"))
    c.create("acme", "field")
    c.lake("field", IDS)
    store.meddle = hang_and_refuse
    start(c, find(c, "lake-2"))
    assert until(lambda: newest(c, "lake-2"), 60)
    told: list[int] = []
    assert until(lambda: told.append(newest(c, "lake-1")) or told[-1], 60)
    before = told[-1]
    assert until(lambda: newest(c, "lake-2") >= before, 60)
    kill(find(c, "lake-1"))
    committer_is_dead.set()
    reads = until(lambda: newest(c, "lake-2") >= before, 60)
    finish(bool(reads), f"expected snapshot {before} from lake-2, got {newest(c, 'lake-2')}")
