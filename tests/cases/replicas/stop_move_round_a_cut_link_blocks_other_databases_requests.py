"""A move that goes round a cut link holds up the requests of other databases that go round it too.

Two regions share 10 Mbit/s, and one of the nine links between their edges is cut. While a database of 25 MB
moves across that link, a write to another database, which doesn't move, gets `UNAVAILABLE`.

Promise: R18, requests go round a link that is cut between an edge and a leader.

Cause: `send_and_follow` in crates/net/src/delivery.rs puts bulk offers on `Traffic::Through`, the one tunnel
that also has clients' calls, so those queue behind some 21 MiB. A direct link has `Traffic::Copy` for them.

With --control, no link is cut.
"""

import sys
import time

from edge_kit import numbers
from harness import Cluster, finish, now, until
from nodes import dev, find, leader
from outages_kit import regions
from pages_kit import enter_own_network, narrow_link_between
from record_kit import in_background, once

LINK = ("us-east-2", "eu-west-2")
INSERT = "INSERT INTO jobs VALUES (1)"


def led_by(c: Cluster, edge: str, names: list[str]) -> list[str]:
    return [db for db in names if leader(c, db)["name"] == edge]


enter_own_network()
with regions(2, "--lakes", 1) as c:
    small, large = ([f"{kind}-{n}" for n in range(36)] for kind in ("small", "large"))
    for db in small + large:
        c.create(db)
    for db in small:  # so that the regions' edges are connected
        c.manage("POST", f"databases/{db}/move", {"region": "eu-west"})
    other, large = led_by(c, LINK[1], small)[0], led_by(c, LINK[0], large)[:7]
    c.rows(other, "CREATE TABLE jobs (n)")

    (edge,) = find(c, LINK[0])
    narrow_link_between(find(c, "us-east"), find(c, "eu-west"), 10)
    if "--control" not in sys.argv:
        dev(c, "cut", *LINK)
    assert until(lambda: once(edge, other, INSERT) == [], 30)

    silence, errors = 0.0, []
    for db in large:  # until one goes to a group that the link's other end leads
        c.rows(db, "CREATE TABLE photos (image BLOB)")
        for _ in range(10):
            c.rows(db, f"INSERT INTO photos SELECT randomblob(900) FROM {numbers(2500)}")
        c.rows(f"{db}/at/{now()}", "SELECT 1 FROM photos LIMIT 1")  # the lake has it all
        lake = find(c, "lake-1")[0]
        moving, outcome = in_background(lake, f"databases/{db}/move", {"region": "eu-west"})
        last = time.monotonic()
        while moving.is_alive():
            reply = once(edge, other, INSERT, timeout=40)
            silence = max(silence, time.monotonic() - last)
            if reply == []:
                last = time.monotonic()
            else:
                errors.append(reply)
            time.sleep(0.2)
        if errors or not isinstance(outcome[0], dict) or led_by(c, LINK[1], [db]):
            break
    else:
        raise RuntimeError("no move used that link")

finish(
    not errors and silence < 8,
    f"another database took no write for {silence:.1f} s, with the errors {errors}; "
    f"the last move gave {outcome}",
)
