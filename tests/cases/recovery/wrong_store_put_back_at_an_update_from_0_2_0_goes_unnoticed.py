"""A cluster of 0.2.0 loses its store, and is updated to reseed it. Nothing notices, and the lake lacks rows."""

# R4, R6, H1, P1. The changelog: "A backup from 0.2.0 or 0.3.0 ... can be restored, with `lake reseed --yes`."
# A group of 0.2.0 doesn't know which snapshot confirmed its records, so the lake takes it for in step, and
# the reseed compares no database of a group that is in step (history/src/reseed/mod.rs, `is_troubled`).
# In the control the new release runs, and takes the write, before the store is lost.

import time

from harness import BINARY, finish, now, until
from operator_kit import CONTROL, JOBS, release, site

with site({"us-east": 3}, binary=release("0.2.0")) as s:
    s.start()
    s.settle()
    time.sleep(2)
    s.publish(1, JOBS)
    s.create("acme")
    s.lake("SELECT 1")
    time.sleep(3)
    backup = s.back_up()
    if CONTROL:
        s.stop()
        s.binary = BINARY
        s.start()
        s.settle()
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(3)

    s.stop()
    s.binary = BINARY
    s.destroy("lake")
    s.put_in_store(backup)
    s.start()
    time.sleep(10)
    assert until(lambda: print(said := s.cli("lake", "reseed", "--yes")) or said[0] == 0, 60)
    s.settle()
    got = s.ids("acme"), s.ids(f"acme/at/{now()}"), [n for (n,) in s.lake("SELECT id FROM jobs")]
    finish(
        got == ([1], [1], [1]),
        f"expected row 1 at the home, in the past and in the lake, got {got}",
    )
