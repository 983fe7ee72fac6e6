"""An edge that stalls for half of its time keeps its groups and stays ready if it uses 0.3 of a core.

One edge of three is stopped for 150 ms in every 300, as by a noisy neighbour. Its peers are idle.
Two clients read from it, which takes well under one core. It never hands over, so all its clients
go on meeting the stalls.

Promise: R19, "An edge that is 50 ms slower than its peers hands over its groups and fails `/ready`".
docs/operations.md excuses only an edge that "is late because it is busy with its own work".

Cause: `Effort` in crates/edge/src/shell/effort.rs calls the process busy at 0.3 cores over all its
threads, however many cores it has, and `Fitness::review_links` then excuses all its lateness.
0.4.0 asked for 0.85 of a core on one serving thread.

With --control, the two clients send nothing.
"""

import signal
import sys
import threading
import time
from contextlib import suppress

from edge_kit import numbers
from harness import Failure, cluster, finish, until
from nodes import busy_cores, find, leader, send_signal, through
from outages_kit import is_ready

SLOW = "us-east-2"
stop = threading.Event()

with cluster("--lakes", 1, "--edge-threads", 4) as c:
    edge = find(c, SLOW)[0]
    names = [f"shop-{n}" for n in range(18)]
    for name in names:
        c.create(name)
    time.sleep(5)
    assert until(lambda: all(map(is_ready, find(c, "edge"))), 70)
    assert until(lambda: sum(leader(c, db)["name"] == SLOW for db in names) >= 2, 30)
    led = [db for db in names if leader(c, db)["name"] == SLOW]

    def read(db: str) -> None:
        while not stop.wait(0.03):
            with suppress(Failure):
                through(c, edge).rows(db, f"SELECT count(*) FROM {numbers(100_000)}")

    def stall() -> None:
        while not stop.wait(0.15):
            send_signal([edge], signal.SIGSTOP)
            time.sleep(0.15)
            send_signal([edge], signal.SIGCONT)

    for db in [] if "--control" in sys.argv else led[:2]:
        threading.Thread(target=read, args=[db], daemon=True).start()
    time.sleep(5)
    assert is_ready(edge), "the load alone made it late"
    staller = threading.Thread(target=stall, daemon=True)
    staller.start()
    began, cores = time.monotonic(), busy_cores([edge], 1.5)
    has_stood_aside = until(lambda: not is_ready(edge), 20)
    took = time.monotonic() - began
    stop.set()
    staller.join()

finish(
    has_stood_aside,
    f"the stalling edge used {cores:.2f} cores, and "
    f"{'stood aside' if has_stood_aside else 'was still ready'} after {took:.0f} s",
)
