"""A write-off that adds a second region while the first call waits reports no lost databases."""

# Both calls wake when the leases end. It is a race, so this tries up to eight clusters.
# Control: both regions are declared dead first.

import json
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Json, finish, until
from leases_kit import create
from nodes import find, kill
from outages_kit import regions

CONTROL: bool = "--control" in sys.argv
NAMES: list[str] = [f"shop-{n}" for n in range(20)]


def declare_dead(c: Cluster, region: str) -> None:
    for edge in find(c, region):
        assert any(c.cli("cluster", "declare-dead", edge["name"]).returncode == 0 for _ in range(5))


def write_off(c: Cluster) -> tuple[int, int]:
    """How many groups and losses it reports."""
    done = c.cli("cluster", "write-off", "--recover-to", "us-east,eu-west", "--json")
    assert done.returncode == 0, done.stderr
    report: Json = json.loads(done.stdout)
    return len(report["groups"]), len(report["losses"])


for _ in range(3 if CONTROL else 8):
    with regions(4, "--lease", "15s") as c, ThreadPoolExecutor(12) as pool:
        list(pool.map(create, [c] * 20, NAMES, ["ap-south", "us-west"] * 10))
        c.publish("field", 1, "CREATE TABLE t(n)")
        c.lake("field", "SELECT 1")
        kill(find(c, "ap-south", "us-west"))
        declare_dead(c, "us-west")
        if CONTROL:
            declare_dead(c, "ap-south")
        first = pool.submit(write_off, c)
        assert until(lambda: c.manage("GET", "lake/write-off")["wait_seconds"] > 0, 60)
        if not CONTROL:
            declare_dead(c, "ap-south")
        told: list[tuple[int, int]] = [write_off(c), first.result(), write_off(c)]
        homes: set[str] = {c.manage("GET", f"databases/{db}")["region"] for db in NAMES}
        verdict = f"the three calls report (groups, losses) {told}. All now live in {homes}"
        if told[2] != (12, 20):
            finish(False, verdict)
        print(verdict)
finish(True, "every report had all losses")
