"""A group that needs members in other regions doesn't take them from the nearest (Z3)."""

import tempfile
from functools import reduce
from pathlib import Path

from harness import Cluster, finish, running, until
from nodes import find


def round_trip(a: str, b: str) -> int:
    """The milliseconds that `--latency 20-400` puts between two regions."""
    pair = "\0".join(sorted([a, b])).encode()
    return 20 + reduce(lambda total, byte: (total * 31 + byte) % 2**32, pair, 0) % 381


scratch = tempfile.TemporaryDirectory()
folder, log = Path(scratch.name, "cluster"), Path(scratch.name, "log")
flags = ["--regions", 5, "--latency", "20-400", "--spanning", "us-east", "--edge-threads", 2]
with scratch, running(log, "dev", "--dir", folder, "--port", 0, *flags):
    assert until(lambda: "\nready" in "\n" + log.read_text(), 120), log.read_text()
    c = Cluster(folder)
    others = {node["region"] for node in find(c, "edge")} - {"us-east"}
    by_distance = sorted((round_trip("us-east", other), other) for other in others)
    assert by_distance[2][0] - by_distance[1][0] > 20, by_distance
    want = {"us-east", by_distance[0][1], by_distance[1][1]}
    groups = c.manage("GET", "status")["groups"]
    got = [
        {node["region"] for node in find(c, *group["members"])}
        for group in groups
        if group["region"] == "us-east" and group["id"] != 1
    ]
    finish(bool(got) and all(it == want for it in got), f"by {by_distance}, got {got}")
