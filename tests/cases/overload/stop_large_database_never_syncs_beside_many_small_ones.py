"""A large database can never be pulled while phones of over 1,024 other databases keep syncing.

Promise Y2 and Y4: a pull gives the home's rows, and a lake node keeps "the 1,024 copies that were
used last" (live.md). Here 1,100 phones each pull their own small workspace every two seconds. One
more phone waits for the first pull of a workspace that takes some ten seconds to export. It gets
UNAVAILABLE every five seconds, however often it tries.

Cause: `Copies::take_unwanted` (sync/src/copies.rs) takes a copy for unused since its call began, though
that call still waits in `reach`. So it aborts the keeper of each copy that is slow to make. The export
runs on in its thread, its result is thrown away, and the next try starts another.

With --control there are 900 other phones.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import cluster, finish
from overload_kit import IS_CONTROL, create_many, for_each, outcome, pull
from stress_kit import count_to

ORDERS = ["a", "b", "c", "a, b", "b, c", "c, a", "b, a", "c, b"]
SCHEMA = "CREATE TABLE readings(id INTEGER PRIMARY KEY, a, b, c);" + "".join(
    f"CREATE INDEX by_{n} ON readings({it});" for n, it in enumerate(ORDERS)
)
FILL = "INSERT INTO readings SELECT NULL, random() % 999, random() % 999, random() % 999 FROM n"

with cluster("--lakes", 1, "--edge-threads", 2) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    for _ in range(10):
        c.rows("acme", count_to(130_000) + FILL)
    small = create_many(c, "field", 900 if IS_CONTROL else 1100)
    assert c.lake("field", "SELECT count(*) FROM readings") == [[1_300_000]]
    for_each(small, lambda db: pull(c, db))
    stop = threading.Event()

    def keep_syncing() -> None:
        while not stop.wait(1):
            for_each(small, lambda db: pull(c, db), at_once=4)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(keep_syncing)
        start, tries = time.monotonic(), []
        while "ok" not in tries and time.monotonic() < start + 45:
            tries.append(outcome(lambda: pull(c, "acme")))
        took = time.monotonic() - start
        stop.set()
    finish(
        "ok" in tries, f"after {len(tries)} tries in {took:.0f} s, the large pull got: {tries[-1]}"
    )
