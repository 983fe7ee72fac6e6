"""A write that is cancelled at a forwarding edge gets `OUTCOME_UNKNOWN`, and commits after the read that this error advises."""

# A client that obeys the error then applies the write twice. With --control the client talks to the leader.

import struct
import sys
import time

from harness import cluster, finish
from homes_wire_kit import Direct, Http, execute, frame, head, run_frame
from nodes import find, leader

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE payments(n)")
    c.cli("status", "--wait", 60).check_returncode()
    home = leader(c, "acme")
    edge = (
        home
        if "--control" in sys.argv
        else next(it for it in find(c, "edge") if it["name"] != home["name"])
    )
    client, other, late, said = Direct(edge["url"]), Http(home["url"]), [], ""
    for n in range(5):

        def count(number: int) -> int:
            client.send(
                run_frame(
                    head(number, "/db/acme/"),
                    0,
                    [("SELECT count(*) FROM payments WHERE n = ?", [n])],
                )
            )
            return client.next()["rows"][0]["rows"][0][0]

        count(1)
        # Another client's transaction keeps the write waiting, so its client gives up.
        baton = other.post("/db/acme/v2/pipeline", {"requests": [execute("BEGIN IMMEDIATE")]})[1][
            "baton"
        ]
        client.send(run_frame(head(2, "/db/acme/"), 0, [("INSERT INTO payments VALUES (?)", [n])]))
        time.sleep(0.1 + n * 0.003)
        client.send(frame(5, struct.pack("<I", 2)))
        error = client.next()["json"]
        seen = count(3)
        other.post(
            "/db/acme/v2/pipeline",
            {"baton": baton, "requests": [execute("COMMIT"), {"type": "close"}]},
        )
        time.sleep(0.1)
        if not seen and count(4):
            late.append(n)
            said = f", after {error['code']}: {error['message']}"
    finish(
        not late,
        f"{len(late)} of 5 cancelled writes were missing from a later read and were then applied{said}",
    )
