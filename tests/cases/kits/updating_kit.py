"""A `tidewater init` cluster of 0.4.0, and the manual's update."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from harness import BINARY
from operator_kit import Site, release, site
from update_kit import roll


@contextmanager
def old_site(regions: dict[str, int] | None = None, lakes: int = 1) -> Iterator[Site]:
    with site(regions or {"us-east": 3}, lakes=lakes, binary=release("0.4.0")) as s:
        s.start()
        s.settle()
        yield s


def update(s: Site) -> None:
    roll(s, BINARY)


def finalize(s: Site) -> None:
    s.must("cluster", "finalize")
    time.sleep(12)  # lake nodes notice within 5 s
