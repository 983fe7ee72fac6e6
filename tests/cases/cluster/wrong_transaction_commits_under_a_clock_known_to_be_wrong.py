"""A leader whose clock is set ahead forgets other clients' keys at a COMMIT, so their repeats run twice."""

# K1 and R11. A leader notices at once that its clock has been set, and takes no new requests. But it runs
# the rest of its open transactions by that clock until it has handed over. Each COMMIT then sweeps out keys that look expired, and
# 'now' is stored wrong. In the control the clock is not set.

import json
import sys
import time
import urllib.request
from contextlib import suppress

from edge_kit import Stream
from harness import DIRECT, cluster, finish, until
from nodes import find, leader, through
from record_kit import set_clock, wrong_clock

TWO_DAYS = 0 if "--control" in sys.argv else 2 * 86400

with cluster() as c:
    c.create("acme")
    home = leader(c, "acme")
    c = through(c, next(it for it in find(c, "edge") if it["name"] != home["name"]))
    c.rows("acme", "CREATE TABLE payments(number)")
    c.rows("acme", "CREATE TABLE visits(at)")

    def pay(number: int) -> None:
        body = json.dumps({"stmt": {"sql": f"INSERT INTO payments VALUES ({number})"}}).encode()
        headers = {"Idempotency-Key": f"payment-{number}"}
        request = urllib.request.Request(f"{c.url}/db/acme/v1/execute", body, headers)

        def is_answered() -> bool:
            with suppress(OSError):
                return bool(DIRECT.open(request).read())
            return False

        assert until(is_answered, 60)

    with wrong_clock(c, home, 0):
        assert until(lambda: leader(c, "acme")["name"] == home["name"], 60)
        time.sleep(3)
        for number in range(100):
            pay(number)

        stream = Stream(through(c, home), "acme")
        stream.must("BEGIN", "INSERT INTO visits VALUES (unixepoch())")
        set_clock(c.folder, TWO_DAYS)

        ended = stream.send("INSERT INTO visits VALUES (unixepoch())", "COMMIT")
        time.sleep(1)
        set_clock(c.folder, 0)
        time.sleep(3)

        for number in range(100):
            pay(number)
        [[twice]] = c.rows("acme", "SELECT count(*) - 100 FROM payments")
        [[future]] = c.rows("acme", "SELECT count(*) FROM visits WHERE at > unixepoch()")
    finish(
        (twice, future) == (0, 0),
        f"COMMIT gave {ended[-1]}; {twice} of 100 repeats ran again; {future} rows are dated in the future",
    )
