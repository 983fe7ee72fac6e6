"""While NTP slews one edge's clock, its links keep being closed, and writes get `OUTCOME_UNKNOWN`."""

# The leases of forwarded calls compare the rates of two nodes' clocks. With --control the clock is only slow.

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Failure, cluster, finish
from nodes import find, through
from slewed_clock_kit import wrong_clock

with cluster("--lakes", 1) as c:
    names, edges = [f"db{n}" for n in range(18)], find(c, "edge")
    for name in names:
        c.create(name)
        c.rows(name, "CREATE TABLE t(n)")
    with wrong_clock(c, edges[2], -5) as slew, ThreadPoolExecutor(len(names)) as pool:
        slew()
        end, outcomes = time.monotonic() + 40, []

        def write(n: int) -> None:
            while time.monotonic() < end:
                try:
                    through(c, edges[n // 3 % 3]).rows(
                        names[n], "INSERT INTO t VALUES (1)", patience=0
                    )
                    outcomes.append("ok")
                except Failure as failure:
                    outcomes.append(str(failure)[:60])
                time.sleep(0.01)

        list(pool.map(write, range(len(names))))
        finish(set(outcomes) == {"ok"}, f"in 40 s, writes got {dict(Counter(outcomes))}")
