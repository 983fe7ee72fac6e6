"""Measures the lake's lag, puts and files on the embedded store, with S3's delays and failures.

Two lake nodes take 1,000 changes a second, in transactions of five, from 640 databases. The first
tables get most of them.
"""

import argparse
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parent / "kits"))

from harness import Cluster, cluster
from nodes import find
from slow_store_kit import busy_app, write_steadily
from stress_kit import metric

WARM_UP = 10


def requests(c: Cluster) -> Counter[str]:
    """Nothing is deleted within its grace, so the store's folder shows what the puts were for."""
    counts = Counter({"puts of head": c.manage("GET", "lake")["snapshot"]})
    for kind in ("put", "get"):
        name = f'tidewater_store_requests_total{{kind="{kind}"'
        counts[f"{kind}s"] = int(sum(metric(node, name) for node in find(c, "lake")))
    for file in Path(find(c, "store")[0]["dir"], "objects").glob("shards*"):
        what = "manifests" if file.name.endswith("manifest") else "Parquet files"
        counts["puts of " + ("bundles" if "fresh" in file.name else what)] += 1
    return counts


def measure(c: Cluster, tables: int, seconds: int) -> None:
    names, lags = busy_app(c, tables), []
    with ThreadPoolExecutor(2) as pool:
        halves = names[::2], names[1::2]
        writers = [pool.submit(write_steadily, c, it, tables, WARM_UP + seconds) for it in halves]
        time.sleep(WARM_UP)
        before, began = requests(c), time.monotonic()
        while not all(writer.done() for writer in writers):
            lags.append(c.manage("GET", "lake")["lag_seconds"])
            time.sleep(0.1)
        used, took = requests(c) - before, time.monotonic() - began
    for writer in writers:
        writer.result()
    lags.sort()
    print(f"{1000 * seconds / took:.0f} changes a second for {took:.0f} s")
    print(f"lag: p50 {lags[len(lags) // 2]:.1f} s, p99 {lags[len(lags) * 99 // 100]:.1f} s")
    print("a second:", ", ".join(f"{n / took:.1f} {what}" for what, n in sorted(used.items())))
    lake, changes = c.manage("GET", "lake"), 1000 * (WARM_UP + seconds)
    print(f"{lake['files']} files, with {lake['bytes'] / changes:.0f} bytes a change")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--tables", type=int, default=100)
    parser.add_argument("--seconds", type=int, default=420)
    parser.add_argument("--percent", default="0.5", help="that straggle, and as many fail")
    asked = parser.parse_args()
    flags = ["--store-like-s3", asked.percent, "--set", f"lake.shards = {asked.shards}"]
    with cluster("--lakes", 2, *flags) as started:
        measure(started, asked.tables, asked.seconds)
