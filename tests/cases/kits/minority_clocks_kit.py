"""A cluster of two regions, in which the one with a minority of the catalog has slow clocks."""

from __future__ import annotations

import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import NoReturn

from harness import Cluster, finish, until
from nodes import find
from record_kit import regions, set_clock, wrong_clock

CONTROL = "--control" in sys.argv
INSERT = "INSERT INTO t DEFAULT VALUES RETURNING at"


@contextmanager
def slow_minority(seconds: int, from_their_start: bool = False) -> Iterator[tuple[Cluster, str]]:
    """Gives the cluster and that region, which has the database `acme`."""
    with regions("0", "--regions", 2) as c, ExitStack() as stack:
        c.publish("crm", 1, "CREATE TABLE t(at REAL DEFAULT (unixepoch('subsec')))")

        def voters() -> list[str]:
            groups = c.manage("GET", "status")["groups"]
            return list(next(it for it in groups if it["region"] is None)["members"])

        assert until(lambda: len(voters()) == 5, 60)
        region = Counter(find(c, it)[0]["region"] for it in voters()).most_common()[1][0]
        c.manage("PUT", "databases/acme", {"region": region, "app": "crm"})
        edges = [it for it in find(c, region) if it["role"] == "edge"]
        for edge in edges if from_their_start else find(c, *voters()):
            if edge["region"] == region:
                stack.enter_context(wrong_clock(c, edge, -seconds if from_their_start else 0))
                c.cli("status", "--wait", 30)
        set_clock(c.folder, -seconds)
        time.sleep(10)
        yield c, region


def judge_now(c: Cluster) -> NoReturn:
    sent = time.time()
    [[stored]] = c.rows("acme", INSERT)
    finish(sent - stored < 1, f"a write stored a 'now' {sent - stored:.0f} s before it was sent")
