"""The catalog's leader has a fast clock, so it takes every fork under way for abandoned."""

# Its status also blames the lake. In the control the clock is right.

import time

from admitted_kit import IS_CONTROL
from harness import cluster, finish, until
from nodes import find, kill, start, through
from ops_kit import JOBS, insert, post, problems, report
from record_kit import set_clock, wrong_clock

with cluster("--lakes", 1, "--store-latency", 100) as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    insert(c, "acme", 1)

    def leader() -> str | None:
        return next((g["leader"] for g in report(c).get("groups", []) if not g["region"]), None)

    node = find(c, "us-east-1")[0]

    def depose_another() -> bool:
        name = leader()
        if name not in (None, node["name"]):
            kill(others := find(c, str(name)))
            start(c, others)
        return name == node["name"]

    with wrong_clock(c, node, 0):
        assert until(depose_another, 90)
        set_clock(c.folder, 0 if IS_CONTROL else 86400)
        time.sleep(3)
        forks = [
            post(c, "history/acme/fork", {"name": f"fork-{n}", "region": c.region})
            for n in range(8)
        ]
        wrong = [fork["failure"] for fork in forks if "failure" in fork]
        wrong += [it for it in problems(through(c, node)) if "864" in it]
        finish(not wrong, f"expected every fork and no lag, got {wrong}")
