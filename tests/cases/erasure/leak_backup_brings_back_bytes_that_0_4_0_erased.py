"""A restored backup has the bytes of a database that 0.4.0 erased, and the erasure stays complete.

ER3 and ER4. With --control, the cluster runs the new build from the start.
"""

import time
from contextlib import suppress

from harness import BINARY, finish, until
from operator_kit import CONTROL, JOBS, release
from operators_kit import erasure, put_bucket_back, quiet, reseed, started
from spares import read_plain
from update_kit import roll

SECRET = "zq8Xk2secretPw7"

first = BINARY if CONTROL else release("0.4.0")
with started({"us-east": 3}, ("[lake]", "[lake]\nerase_seconds = 10"), binary=first) as s:

    def objects_with_it() -> list[str]:
        found = []
        for file in s.data("store-1").rglob("*"):
            with suppress(OSError):
                found += [file.name] * (SECRET.encode() in read_plain(file))
        return found

    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    quiet(s)
    s.manage("POST", "lake/compact", {})
    assert objects_with_it()
    s.back_up()
    s.must("db", "erase", "acme", "--yes")
    assert until(lambda: erasure(s, "acme")["complete"], 60) and not objects_with_it()
    roll(s, BINARY)
    s.cli("cluster", "finalize")
    quiet(s)
    backup = s.back_up()

    s.destroy()
    put_bucket_back(s, backup)
    reseed(s)
    until(lambda: time.sleep(1) or not objects_with_it(), 30)
    left, is_complete = objects_with_it(), erasure(s, "acme")["complete"]
    finish(not left, f"the erasure is complete: {is_complete}. Objects with its rows: {left}")
