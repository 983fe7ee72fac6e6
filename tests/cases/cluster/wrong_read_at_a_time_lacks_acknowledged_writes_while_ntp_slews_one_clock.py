"""While NTP slews one edge's clock, its commits are dated tens of ms late, and a read at a later time lacks them."""

# An edge keeps the cluster's time against a steady clock, which must not be slewed with the wall clock.
# With --control the clock is only slow.

import time

from harness import cluster, finish, now, until
from nodes import find, leader
from slewed_clock_kit import wrong_clock

NEWEST = "SELECT _db, max(n) FROM t GROUP BY 1"

with cluster("--lakes", 1) as c:
    names, edge = [f"db{n}" for n in range(9)], find(c, "edge")[2]
    c.publish("crm", 1, "CREATE TABLE t(n INTEGER PRIMARY KEY)")
    for name in names:
        c.create(name, "crm")

    def led(by_it: bool) -> list[str]:
        return [it for it in names if (leader(c, it)["name"] == edge["name"]) == by_it]

    with wrong_clock(c, edge, -5) as slew:
        assert until(lambda: led(True) and led(False), 90), "the edge got no group back"
        a, b, asked = led(True)[0], led(False)[0], []
        slew()
        time.sleep(2)
        for n in range(1, 41):
            c.rows(a, f"INSERT INTO t VALUES ({n})")
            time.sleep(0.01)
            c.rows(b, f"INSERT INTO t VALUES ({n})")
            asked.append((n, now()))
            time.sleep(0.1)
        wrong = [n for n, at in asked if dict(c.lake("crm", NEWEST, at)).get(a, 0) < n]
        finish(
            not wrong,
            f"{len(wrong)} of 40 reads at a time lacked a write that was acknowledged 10 ms before",
        )
