"""A write-off that is run again while the first command still waits gives databases two homes."""

# Both calls wake when the leases end. It is a race, so this tries up to three clusters.
# Control: the second command waits for the first.

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, command, finish, until
from leases_kit import CONTROL, notes, write
from nodes import find, kill, through
from outages_kit import regions

NAMES = [f"shop-{n}" for n in range(60)]
WORDS = ["cluster", "write-off", "--recover-to", "us-east,eu-west"]


def create(c: Cluster, db: str) -> None:
    c.manage("PUT", f"databases/{db}", {"region": "ap-south", "app": "field"})
    assert write(c, db, "first", 10)


def lacks_a_write(doors: dict[str, Cluster], db: str) -> bool:
    acknowledged = {name for name, door in doors.items() if write(door, db, name)}
    reads = [notes(door, db) for door in doors.values()]
    return any(acknowledged - set(seen) for seen in reads if seen is not None)


def run(pool: ThreadPoolExecutor, c: Cluster) -> tuple[bool, str]:
    c.publish("field", 1, "CREATE TABLE jobs (note TEXT);")
    list(pool.map(lambda db: create(c, db), NAMES))
    c.lake("field", "SELECT 1")
    kill(find(c, "ap-south"))
    for edge in find(c, "ap-south"):
        assert any(c.cli("cluster", "declare-dead", edge["name"]).returncode == 0 for _ in range(5))

    quiet = subprocess.DEVNULL
    first = subprocess.Popen(command(*WORDS, "--url", c.url), stdout=quiet, stderr=quiet)
    assert until(lambda: c.manage("GET", "lake/write-off")["wait_seconds"] > 0, 60)
    if CONTROL:
        first.wait(120)
    second = c.cli(*WORDS)
    first.wait(120)
    said = (second.stdout or second.stderr[-300:]).splitlines()[0]

    doors = {it["name"]: through(c, it) for it in find(c, "us-east", "eu-west")}
    lacking = sum(pool.map(lambda db: lacks_a_write(doors, db), NAMES))
    time.sleep(5)
    status = c.manage("GET", "status")
    homes = sum(it["databases"] or 0 for it in status["groups"] if it["region"])
    stopped = sum("has stopped" in it["what"] for it in status["problems"])
    return (homes, lacking, stopped) == (len(NAMES), 0, 0) and f"{len(NAMES)} data" in said, (
        f"the second command said {said!r}. {len(NAMES)} databases have {homes} homes, reads of "
        f"{lacking} lacked an acknowledged write, and {stopped} groups have stopped"
    )


for _ in range(1 if CONTROL else 3):
    with regions(3, "--lease", "25s") as c, ThreadPoolExecutor(12) as pool:
        holds, verdict = run(pool, c)
    if not holds:
        break
finish(holds, verdict)
