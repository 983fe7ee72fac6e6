"""While the store answers reads and leaves puts unanswered, edges hold or refuse writes beside an empty buffer."""

# P9, and guarantees.md: if the store "leaves a put unanswered", "homes serve until their buffers fill".
# operations.md allows a wait of 13 s for a store that hangs. In the control every request hangs.

import sys
import threading
import time

from disks_kit import S3, Request
from harness import Failure, cluster, finish

WRITE = "INSERT INTO t VALUES (randomblob(100000))"
ended = threading.Event()


def hang(request: Request) -> bool:
    return (request.command == "PUT" or "--control" in sys.argv) and ended.wait()


store = S3()
with cluster(*store.flags()) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE t(x)")
    time.sleep(3)
    store.meddle = hang
    began, written, refusals, longest = time.monotonic(), 0, [], 0.0
    while (sent := time.monotonic()) < began + 90:
        try:
            c.rows("acme", WRITE, patience=0)
            written += 1
        except Failure as failure:
            refusals.append(f"at {time.monotonic() - began:.0f} s {failure}")
        longest = max(longest, time.monotonic() - sent)
        time.sleep(0.1)
    ended.set()
    finish(
        not refusals and longest < 15,
        f"{written / 10} MB went into a buffer of 1 GiB, the longest wait was {longest:.0f} s, and refused were {refusals}",
    )
