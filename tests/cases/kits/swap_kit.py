"""Puts `head` back by one commit as the committer dies, while no other lake node has heard of that commit."""

import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import product

from harness import Cluster, until
from known_kit import IDS, JOBS, query, regions
from nodes import dev, find, kill, send_signal, start, through


def newest(c: Cluster, name: str) -> int:
    """Zero stands for a refusal."""
    return int((query(through(c, find(c, name)[0]), IDS) or {}).get("snapshot", 0))


@contextmanager
def three_lakes(*flags: object) -> Iterator[Cluster]:
    """`lake-1` commits, and the other two reach only the store."""
    with regions(1, *flags, "--lakes", 3) as c:
        c.publish("field", 1, JOBS)
        kill(find(c, "lake-2", "lake-3"))
        c.create("acme", "field")
        c.lake("field", IDS)
        start(c, find(c, "lake-2", "lake-3"))
        assert until(lambda: newest(c, "lake-2") and newest(c, "lake-3"), 60)
        for pair in product(["lake-2", "lake-3"], ["us-east", "lake-1"]):
            dev(c, "cut", *pair)
        assert until(lambda: newest(c, "lake-2"), 60)
        yield c


def falls(c: Cluster, read: Callable[[], bytes], put_back: Callable[[bytes], object]) -> str | None:
    """Describes the fall, if there was one.

    The other nodes rightly refuse if they have been paused for 3 s, so a try that is slower shows nothing.
    """
    others = find(c, "lake-2", "lake-3")
    send_signal(others, signal.SIGSTOP)
    try:
        old = read()
        assert until(lambda: read() != old, 60)
        before = newest(c, "lake-1")
        send_signal(find(c, "lake-1"), signal.SIGKILL)
        time.sleep(0.1)  # for a put that is on its way
        put_back(old)
    finally:
        send_signal(others, signal.SIGCONT)
    after = newest(c, "lake-2")
    return f"the newest snapshot fell from {before} to {after}" if 0 < after < before else None
