"""Measures how the lake recovers when many groups ship their records again at once.

Busy databases in many groups write to a slow store. The lake nodes are paused until every edge has given
up on its receipts, and later they are killed just after such a pause, so that they remember nothing.
"""

import argparse
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).parent / "kits"))

from harness import Cluster, Failure, cluster, running, tidewater, until
from nodes import find, kill, send_signal, start
from stress_kit import metric

GOOD_LAG = 15
LONGEST_WAIT = 90
COUNTS = {
    "records doubted": "tidewater_lake_doubted_records_total",
    "gets": 'tidewater_store_requests_total{kind="get"',
    "records taken": "tidewater_lake_records_total",
}


def has_caught_up(c: Cluster) -> bool:
    try:
        return bool(c.manage("GET", "lake")["lag_seconds"] < GOOD_LAG)
    except Failure:
        return False


def counts(c: Cluster) -> dict[str, float]:
    lakes = find(c, "lake")
    cpu = sum(time.clock_gettime(~node["pid"] << 3 | 2) for node in lakes)
    return {"s of CPU": cpu} | {
        it: sum(metric(n, name) for n in lakes) for it, name in COUNTS.items()
    }


def pause(c: Cluster) -> dict[str, float]:
    """Returns the counts to start from."""
    before = counts(c)
    send_signal(find(c, "lake"), signal.SIGSTOP)
    time.sleep(15)
    send_signal(find(c, "lake"), signal.SIGCONT)
    return before


def pause_and_restart(c: Cluster) -> dict[str, float]:
    before = pause(c)
    taken = COUNTS["records taken"]
    until(lambda: sum(metric(it, taken) for it in find(c, "lake")) > before["records taken"], 10)
    time.sleep(5)  # for their commit
    kill(find(c, "lake"))
    start(c, find(c, "lake"))
    return {}


def measure(c: Cluster, mishap: Callable[[Cluster], dict[str, float]]) -> None:
    before, began = mishap(c), time.monotonic()
    has_recovered = until(lambda: has_caught_up(c), LONGEST_WAIT)
    outcome = "caught up in" if has_recovered else "still behind after"
    used = ", ".join(f"{n - before.get(what, 0):.0f} {what}" for what, n in counts(c).items())
    print(f"{mishap.__name__}: {outcome} {time.monotonic() - began:.1f} s, with {used}", flush=True)


def main(edges: int, databases: int, rate: int, latency: int) -> None:
    flags = [
        "--edges",
        edges,
        "--edge-threads",
        1,
        "--store-latency",
        latency,
        "--page-cache",
        "16MiB",
    ]
    with cluster(*flags, "--set", "lake.shards = 64", "--set", 'lake.cache = "8 MiB"') as c:
        load = ["bench", "--url", c.url, "--seed", 1, "--databases", databases, "--rows", 20]
        loaded = tidewater(*load, "--load-only")
        assert loaded.returncode == 0, loaded.stderr
        traffic = ["--loaded", "--rate", rate, "--reads", 0, "--seconds", 300, "--threads", 2]
        with running(c.folder / "traffic", *load, *traffic):
            time.sleep(15)
            for mishap in pause, pause_and_restart:
                measure(c, mishap)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--edges", type=int, default=30)
    parser.add_argument("--databases", type=int, default=8000)
    parser.add_argument("--rate", type=int, default=8000)
    parser.add_argument("--latency", type=int, default=600, help="of the store, in ms")
    main(**vars(parser.parse_args()))
