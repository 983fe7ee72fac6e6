"""A member that misses some elections during an outage of the lake takes its own group for another history.

No disk is lost, damaged or put back. Three edges restart while the lake is away, on a bad network.
After a few elections one of them is paused, and the other two elect a few times more. When it
returns, it moves a sound replica to `parted/`, which only an operator can delete, and which keeps
erasures from completing (KB58).

Promise: R13, and docs/recovery.md, by which only a folder from a history that was given up "after a
put-back or a reseed" goes to `parted/`.

Cause: `Incarnation::child` in crates/replication/src/incarnation.rs keeps only the first and last four of
a run of ancestors that nobody vouched for. Once the log is trimmed, the others have forgotten the one
in which this member ended, so `History::fork_from` finds a fork before entries that it has committed.
0.4.0 remembered the last 16.

With --control, the member is paused after the first election.
"""

import signal
import sys
import time
from pathlib import Path

from edge_kit import attempt, numbers
from harness import Cluster, cluster, finish, until
from nodes import dev, find, kill, send_signal, start, through
from stress_kit import small_disk

ELECTIONS_BEFORE = 0 if "--control" in sys.argv else 6
LEFT, LAGGARD, RIGHT, FOURTH, FIFTH = (f"us-east-{n}" for n in range(1, 6))


def database_on(c: Cluster, *members: str) -> str:
    groups = c.manage("GET", "status")["groups"]
    wanted = [it["id"] for it in groups if it["region"] and set(it["members"]) == set(members)]
    for n in range(100):
        c.create(f"workspace-{n}")
        if c.manage("GET", f"databases/workspace-{n}")["group"] in wanted:
            c.rows(f"workspace-{n}", "CREATE TABLE jobs (notes TEXT)")
            return f"workspace-{n}"
    raise RuntimeError(f"no group is on {members}")


flags = ["--edges", 5, "--lakes", 1, "--edge-threads", 2, "--replace-after", 600]
# A small disk keeps 32 MiB of log for a member that is away, and not 256.
with cluster(*flags) as c, small_disk(c, find(c, LEFT, RIGHT), 512):
    c = through(c, find(c, FOURTH)[0])
    time.sleep(5)
    acme = database_on(c, LEFT, LAGGARD, RIGHT)
    others = [database_on(c, edge, FOURTH, FIFTH) for edge in (LEFT, RIGHT)]
    time.sleep(3)

    kill(find(c, "lake"))
    for _ in range(10):
        c.rows(acme, "INSERT INTO jobs VALUES ('acknowledged')")

    def cut_off(node: str) -> None:
        for other in {LEFT, LAGGARD, RIGHT} - {node}:
            dev(c, "cut", node, other)

    def elect(times: int) -> None:
        for _ in range(times):
            cut_off(LEFT)
            cut_off(RIGHT)
            time.sleep(1.2)
            dev(c, "heal")
            time.sleep(1.5)

    kill(find(c, LEFT, LAGGARD, RIGHT))
    start(c, find(c, LEFT, LAGGARD, RIGHT))
    time.sleep(3)
    elect(ELECTIONS_BEFORE)
    send_signal(find(c, LAGGARD), signal.SIGSTOP)
    elect(6)
    for db in others * 45:
        c.rows(db, f"INSERT INTO jobs SELECT hex(randomblob(450)) FROM {numbers(1000)}")
    time.sleep(3)

    send_signal(find(c, LAGGARD), signal.SIGCONT)
    time.sleep(4)
    start(c, find(c, "lake"))
    until(lambda: attempt(c, acme, "SELECT count(*) FROM jobs", 0) == [[10]], 20)
    count = attempt(c, acme, "SELECT count(*) FROM jobs", 0)
    parted = [it["name"] for it in find(c, "edge") if Path(it["dir"], "parted").exists()]

finish(
    count == [[10]] and not parted,
    f"of 10 acknowledged rows there are {count}; replicas were set aside at {parted}",
)
