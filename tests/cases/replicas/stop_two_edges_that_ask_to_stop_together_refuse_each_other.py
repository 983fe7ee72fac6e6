"""Two edges that ask `/ready?stop` together refuse each other again and again, in a healthy cluster.

Each runs the manual's loop, `until curl -fs .../ready?stop; do sleep 1; done`, as when a timer or a
deployment starts it on both hosts. Regions are 200 ms apart. Either edge could stop, but neither is let.

Promise: docs/operations.md: `/ready?stop` gives 200 if each of the node's groups would keep a majority
without it, and peers count a node as stopping only "after a 200". The refusal's cause is also untrue (E2).

Cause: `check_safe_to_stop` in crates/control/src/stopping.rs claims, sees the other's claim and withdraws.
Nothing breaks the tie. Both calls take equally long, so the loops stay in step.

With --control, only one edge asks.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.error import HTTPError

from harness import DIRECT, Json, finish
from leases_kit import CONTROL
from nodes import find
from record_kit import regions

PATIENCE = 60

with regions("200", "--regions", 3, "--edge-threads", 1) as c:
    c.cli("status", "--wait", 60).check_returncode()
    (catalog,) = (it for it in c.manage("GET", "status")["groups"] if it["id"] == 1)
    voters = find(c, *catalog["members"])
    pair = next([a, b] for a in voters for b in voters if a != b and a["region"] == b["region"])
    began, allowed, refusals = time.monotonic(), list[str](), list[str]()

    def wait_for_leave(edge: Json) -> None:
        while not allowed and time.monotonic() < began + PATIENCE:
            try:
                with DIRECT.open(f"{edge['url'].rstrip('/')}/ready?stop"):
                    allowed.append(edge["name"])
            except HTTPError as error:
                refusals.append(json.load(error)["message"])
                time.sleep(1)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(wait_for_leave, pair[:1] if CONTROL else pair))
    took, is_healthy = time.monotonic() - began, c.manage("GET", "status")["healthy"]

finish(
    bool(allowed) and took < 15,
    f"after {took:.0f} s and {len(refusals)} refusals, {allowed or 'neither edge'} may stop; "
    f"healthy: {is_healthy}; {refusals[-1:]}",
)
