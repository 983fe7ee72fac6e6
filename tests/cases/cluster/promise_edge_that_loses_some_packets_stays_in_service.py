"""An edge that loses 5% of its packets stays ready, and goes on leading."""

# It prints how long that took to notice. With --arriving the loss is on the way in.

import sys
import time

from harness import Json, finish, until
from netns_kit import drop_arriving, hosts, sh
from nodes import find
from outages_kit import is_ready

SOME = "numgen random mod 100 < 5"

with hosts() as c:
    first, sick, third = edges = find(c, "edge")
    assert until(lambda: all(map(is_ready, edges)), 30)

    for edge in edges:
        drop_arriving(edge, f"ip saddr 10.9.0.1-10.9.0.3 {SOME}")
    assert not until(lambda: not all(map(is_ready, edges)), 6), "all lose packets alike"
    for edge in edges:
        sh("nft delete table ip t", on=edge)
    time.sleep(4)

    for peer in (first, third):
        source, target = (peer, sick) if "--arriving" in sys.argv else (sick, peer)
        drop_arriving(target, f"ip saddr {source['host']} {SOME}")
    began = time.monotonic()
    if not until(lambda: not is_ready(sick), 20):
        finish(False, "it is still ready after 20 s")
    seconds = time.monotonic() - began

    def has_stood_aside(status: Json) -> bool:
        is_named = any(f"{sick['name']} loses packets" in it["what"] for it in status["problems"])
        return is_named and all(it["leader"] not in (None, sick["name"]) for it in status["groups"])

    assert until(lambda: has_stood_aside(c.manage("GET", "status")), 20)
    finish(is_ready(first) and is_ready(third), f"it was out of service after {seconds:.1f} s")
