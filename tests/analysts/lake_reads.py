"""Times support's tools and Iceberg's loads at S3's delays. `TIDEWATER` names the program."""

import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

sys.path.extend(str(Path(__file__).parents[1] / it) for it in ("cases", "cases/kits"))

from connectors_kit import settle_iceberg
from harness import Cluster, cluster
from iceberg_kit import fill_jobs, load
from nodes import find, kill, start
from support_kit import fill, tools

T = TypeVar("T")


def restart_lake(c: Cluster) -> None:
    lakes = find(c, "lake")
    kill(lakes)
    start(c, lakes)
    c.cli("status", "--wait", 30)
    c.lake("field", "SELECT 1")


def timed(name: str, work: Callable[..., T], *arguments: object) -> T:
    began = time.monotonic()
    outcome = work(*arguments)
    print(f"{name}: {time.monotonic() - began:.2f} s", flush=True)
    return outcome


def support() -> None:
    with cluster("--store-like-s3", 0, "--lakes", 1, "--set", "lake.shards = 1") as c:
        for name, tool in tools(c, *fill(c)).items():
            restart_lake(c)
            timed(f"a cold {name}", tool)


def iceberg() -> None:
    with cluster("--store-like-s3", 0, "--lakes", 1, "--set", "lake.shards = 64") as c:
        names = fill_jobs(c, 500, 2000)
        restart_lake(c)
        settle_iceberg(c, "field")
        timed("a node's first load", load, c, "first")
        for turn in range(8):
            for name in names[turn::25]:
                c.rows(name, "UPDATE jobs SET cents = -1 WHERE id = 1")
                time.sleep(0.3)
            metadata = timed("a later load", load, c, f"later{turn}")["metadata"]
            print(f"  its rows are {time.time() - metadata['last-updated-ms'] / 1000:.0f} s old")


for part in sys.argv[1:] or ["support", "iceberg"]:
    {"support": support, "iceberg": iceberg}[part]()
