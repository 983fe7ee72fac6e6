"""A cluster that is put back whole gives a lower newest snapshot id, if its store is full when it starts.

P5 and H16: ids only increase, and jump once every node has restarted. docs/operations.md says that the newest
snapshot is read in a full store "unless every group's leader has changed too".

With --control, the store has room.
"""

import sys
import time

from disks_kit import Request
from harness import cluster, finish, until
from known_kit import IDS, JOBS
from nodes import ask_lake, back_up, find, kill, put_back, start
from slow_store_kit import Store

store, is_full = Store(), False


def refuse_if_full(request: Request) -> bool:
    # The probe's few bytes still fit, so that earlier builds start too.
    if is_full and request.command == "PUT" and len(request.body) > 64:
        request.refuse(507, "XMinioStorageFull")
        return True
    return store.count_and_wait(request)


store.meddle = refuse_if_full
with cluster(*store.flags(), "--lakes", 2, "--edge-threads", 1) as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    c.lake("field", IDS)
    time.sleep(2)
    kill(find(c, "lake", "edge"))
    back_up(find(c, "edge"))
    objects = dict(store.objects)
    start(c, find(c, "lake", "edge"))

    c.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    c.lake("field", IDS)
    before = ask_lake(c, "field", IDS)

    kill(find(c, "lake", "edge"))
    put_back(find(c, "edge"))
    store.objects, is_full = objects, "--control" not in sys.argv
    for attempt in range(3):  # about three starts in four show it
        if attempt:
            kill(find(c, "lake", "edge"))
        start(c, find(c, "lake", "edge"))
        if until(lambda: ask_lake(c, "field", IDS)["snapshot"], 15):
            break
    after = ask_lake(c, "field", IDS)
    is_full = False
    holds = after["snapshot"] is None or after["snapshot"] >= before["snapshot"]
    finish(holds, f"the newest snapshot was {before}, and is now {after}")
