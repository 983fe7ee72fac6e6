"""The region with most of the catalog has its clocks set forward, and a write-off stops waiting."""

# The old home still has most of its lease. In the control the clocks stay right.

import time
from contextlib import ExitStack

from admitted_kit import IS_CONTROL
from harness import finish, until
from nodes import find
from ops_kit import JOBS, create, cut_off, declare_dead, post, regions, report, settle
from record_kit import set_clock, wrong_clock

with regions(3) as c, ExitStack() as stack:
    c.publish("field", 1, JOBS)
    create(c, "acme", "ap-south")
    settle(c)
    cut_off(c, "ap-south")
    declare_dead(c, find(c, "ap-south"))

    def catalogs_regions() -> list[str]:
        catalog = next(group for group in report(c)["groups"] if group["region"] is None)
        return sorted(find(c, name)[0]["region"] for name in catalog["members"])

    assert until(lambda: len(it := catalogs_regions()) == 5 and "ap-south" not in it, 40)
    most = catalogs_regions()[2]
    for node in find(c, most):
        stack.enter_context(wrong_clock(c, node, 0))
    body = {"recover_to": [most]}
    assert until(lambda: "are fenced" in post(c, "lake/write-off", body)["failure"], 40)
    set_clock(c.folder, 0 if IS_CONTROL else 7200)
    time.sleep(4)
    wait = c.manage("GET", "lake/write-off")["wait_seconds"]
    reply = post(c, "lake/write-off", body)
    finish(wait > 3000 and "failure" in reply, f"expected a long wait, got {wait} s and {reply}")
