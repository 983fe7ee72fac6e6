"""A client loads two Iceberg tables with no pause, and gets them at two snapshots.

The time that one stalled request to the store takes counts as the client's pause, and one damaged
download of the client's note counts as no note. With --control the store has no fault.
"""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from disks_kit import IS_CONTROL, S3, Request, etag
from harness import call, cluster, finish

STALL = 3.5
store = S3()


def once(is_hit: Callable[[Request], bool], fault: Callable[[Request], bool]) -> None:
    left = threading.Semaphore(0 if IS_CONTROL else 1)
    store.meddle = lambda it: is_hit(it) and left.acquire(False) and fault(it)


def gets_note(request: Request) -> bool:
    return request.command == "GET" and "/series/" in request.key


def stall(_: Request) -> bool:
    time.sleep(STALL)
    return False


def flip(request: Request) -> bool:
    body = store.objects[request.key]
    request.reply(200, body[:-1] + bytes([body[-1] ^ 1]), {"ETag": etag(body)})
    return True


def stall_last_put() -> None:
    """A load that takes a while notes its end, so the first put is slow and the second stalls."""
    delays = [] if IS_CONTROL else [STALL, 0.5]

    def delay(request: Request) -> bool:
        if request.command == "PUT" and "/series/" in request.key and delays:
            time.sleep(delays.pop())
        return False

    store.meddle = delay


with cluster(*store.flags(), "--set", "lake.shards = 1") as c, ThreadPoolExecutor(1) as pool:
    c.publish("bank", 1, "CREATE TABLE debits(cents INTEGER); CREATE TABLE credits(cents INTEGER);")
    c.create("acme", "bank")

    def write() -> None:
        for table in ("debits", "credits"):
            c.rows("acme", f"INSERT INTO {table} VALUES (1)")
        c.lake("bank", "SELECT 1")
        c.manage("POST", "lake/compact", {})

    def load(table: str) -> int:
        reply = call("GET", f"{c.url}/iceberg/v1/namespaces/bank/tables/{table}", None, None)
        return int(reply["metadata"]["current-snapshot-id"])

    def keep_writing() -> None:
        while not done.is_set():
            write()

    write()
    done, torn = threading.Event(), []
    writer = pool.submit(keep_writing)
    try:
        for name in ("a stalled get", "a stalled put", "a damaged download"):
            time.sleep(STALL)
            if name == "a stalled put":
                stall_last_put()
            first = load("debits")
            loaded = time.monotonic()
            if name != "a stalled put":
                time.sleep(1.5)  # for a newer snapshot
                once(gets_note, stall if name == "a stalled get" else flip)
            has_paused = time.monotonic() - loaded > 2  # on a busy machine
            if load("credits") != first and not has_paused:
                torn.append(name)
    finally:
        done.set()
    writer.result()
    finish(not torn, f"faults that put the two tables at two snapshots: {torn}")
