"""An applied `COMMIT` that is repeated behind another's slow write is told that it was not (T6)."""

import time
from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream, numbers
from harness import Failure, cluster, finish

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.create("acme")
    s = Stream(c, "acme")
    s.must("CREATE TABLE payments(n)")
    s.must("BEGIN", "INSERT INTO payments VALUES (1)")
    baton = s.baton
    s.must("COMMIT")

    slow = f"INSERT INTO payments SELECT max(i) FROM {numbers(10**10)}"
    other = pool.submit(Stream(c, "acme").send, slow)
    time.sleep(1)
    s.baton, began = baton, time.monotonic()
    assert not other.done(), other.result()
    (again,) = s.send("COMMIT")
    took = time.monotonic() - began
    finish(
        isinstance(again, Failure) and again.code == "OUTCOME_UNKNOWN",
        f"after {took:.0f} s the repeat got {again}",
    )
