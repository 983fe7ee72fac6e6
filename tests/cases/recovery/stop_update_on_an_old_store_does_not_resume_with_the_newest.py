"""If an update from 0.2.0 first meets an old store, the lake does not resume once the newest copy is back."""

# R4, recovery.md: "The store was put back or emptied: Homes serve until their buffers fill. Put back the newest copy,
# and the lake resumes by itself." The control upgrades on the newest copy. With --empty the store is empty, not old.

import sys
import time

from harness import BINARY, finish, until
from operator_kit import CONTROL, JOBS, release, site

NAMES = [f"db{n}" for n in range(12)]

with site({"us-east": 3}, binary=release("0.2.0")) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    for name in NAMES:
        s.create(name)
    s.lake("SELECT 1")
    old = s.back_up("old")
    for name in NAMES:
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(4)
    s.stop()
    newest = s.back_up("newest")
    s.put_in_store(newest if CONTROL else old)
    if "--empty" in sys.argv:
        s.destroy("store")

    s.edit("threads = 1\n", "")
    s.binary = BINARY
    s.start()
    time.sleep(8)
    meanwhile = s.ids("db0", 2)
    print("meanwhile:", meanwhile, s.problems())
    if not CONTROL:
        s.stop("lake", "store")
        s.put_in_store(newest)
        s.start()
    is_well = until(lambda: s.status()["healthy"], 45)
    finish(is_well and meanwhile == [1], f"in the end: {s.ids('db0', 2)} {s.problems()}")
