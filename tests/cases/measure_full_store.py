"""Measures how the lake resumes under the real app's writes, once a store that has filled has room again.

The traffic then checks the homes and the lake against all that was acknowledged.
"""

import argparse
import math
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parent / "kits"))

from disks_kit import Request
from harness import cluster, running, tidewater, until
from measure_reshipping import has_caught_up
from nodes import find
from slow_store_kit import Store
from stress_kit import metric

WARM_UP = 40
RECOVERY = 40


class SmallStore(Store):
    room = math.inf

    def used(self) -> int:
        with self.lock:
            return sum(map(len, self.objects.values()))

    def count_and_wait(self, request: Request) -> bool:
        length = int(request.headers.get("Content-Length", 0))
        if request.command == "PUT" and self.used() + length > self.room:
            request.refuse(507, "XMinioStorageFull")
            return True
        return super().count_and_wait(request)


def main(edges: int, rate: int, seconds: int) -> None:
    store = SmallStore()
    with cluster(*store.flags(), "--edges", edges, "--edge-threads", 1) as c:
        app = ["--traffic", "app", "--seed", 7, "--databases", 1000, "--rows", 100]
        loaded = tidewater("bench", "--url", c.url, *app, "--load-only")
        assert loaded.returncode == 0, loaded.stderr
        load = ["--rate", rate, "--reads", 0, "--seconds", WARM_UP + seconds + RECOVERY]
        log = c.folder / "traffic"

        def total(name: str) -> float:
            return sum(metric(node, f"tidewater_{name}_total") for node in find(c, "lake"))

        with running(log, "bench", "--url", c.url, *app, "--loaded", *load) as traffic:
            time.sleep(WARM_UP)
            store.room = store.used() + (1 << 20)
            time.sleep(seconds)
            print(f"the lag has reached {c.manage('GET', 'lake')['lag_seconds']:.0f} s")
            store.room, began = math.inf, time.monotonic()
            outcome = "caught up in" if until(lambda: has_caught_up(c), 120) else "behind after"
            doubted = total("lake_doubted_records")
            print(f"{outcome} {time.monotonic() - began:.1f} s, with {doubted:.0f} records doubted")
            traffic.wait(RECOVERY + 120)
        print(*log.read_text().splitlines()[-5:], sep="\n")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--edges", type=int, default=12)
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--seconds", type=int, default=90, help="for which the store is full")
    main(**vars(parser.parse_args()))
