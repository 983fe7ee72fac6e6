"""If the one link between two groups' leaders is cut during a hand-over, the database stops until that link is mended.

Every node runs, both groups have all their members, and eight of the nine links between the two
regions work. Other databases of both groups are served at every edge, since requests go round the
cut. But the database that was moving refuses reads and writes for as long as the link is down.

Promises: R2 (a group serves while two of its members can, and no database is silent for 30 s), R18
(requests go round a link that is cut between an edge and a leader), and the manual's table of
failures: under "any partition", "a group serves on the side that has two of its members".

Cause: a move's offers go only straight from leader to leader. `moves::redirect` in
crates/edge/src/moves/target.rs has the target's followers answer `NotLeader` and pass nothing on, and
`take_answer` in flights.rs then aims at the leader that is out of reach again. A sealed database may
not resume without the target's word, and neither leader hands over to a member that has a link.

With --control, the same link is cut just after the moves.
"""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

from edge_kit import attempt
from harness import Cluster, Failure, call, finish, running, until
from nodes import dev, find, leader, receive, send_sql, through

IS_CONTROL = "--control" in sys.argv
LINK = ("us-east-2", "eu-west-2")
PATIENCE = 45


def move(c: Cluster, db: str, delay: float) -> None:
    time.sleep(delay)
    with suppress(Failure):
        call("POST", f"{c.url}/v1/databases/{db}/move", {"region": "eu-west"}, c.token)


def cut_during_moves(c: Cluster, names: list[str]) -> bool:
    """Starts moves in turn over 2 s. Says whether the cut found any at its hand-over."""
    for name in names:
        c.create(name)
    moving = [db for db in names if leader(c, db)["name"] == LINK[0]][10:]
    with ThreadPoolExecutor(len(moving)) as pool:
        moves = [pool.submit(move, c, db, 2 * n / len(moving)) for n, db in enumerate(moving)]
        wait(moves, None if IS_CONTROL else 1.2)
        dev(c, "cut", *LINK)
    (source,) = find(c, LINK[0])
    return any(receive(send_sql(source, db, "SELECT 1", 5)) != "ok" for db in moving)


def refusals(c: Cluster, databases: list[str]) -> dict[str, dict[str, str]]:
    """For each database that some edge doesn't serve, those edges with their errors."""
    asked = [(db, edge) for db in databases for edge in find(c, "edge")]
    refused: dict[str, dict[str, str]] = {}
    with ThreadPoolExecutor(120) as pool:
        answers = pool.map(lambda it: attempt(through(c, it[1]), it[0], "SELECT 1", 0), asked)
        for (db, edge), answer in zip(asked, answers, strict=True):
            if isinstance(answer, str):
                refused.setdefault(db, {})[edge["name"]] = answer
    return refused


with tempfile.TemporaryDirectory() as scratch:
    folder, log = Path(scratch, "cluster"), Path(scratch, "log")
    flags = ["--regions", 2, "--latency", 200, "--lakes", 1, "--edge-threads", 1]
    with running(log, "dev", "--dir", folder, "--port", 0, *flags):
        assert until(lambda: "\nready" in "\n" + log.read_text(), 90), "the cluster did not start"
        c = Cluster(folder)
        for number in range(3 if IS_CONTROL else 10):
            dev(c, "heal")
            names = [f"acme-{number}-{n}" for n in range(180)]
            if cut_during_moves(c, names):
                break

        time.sleep(PATIENCE)
        refused = refusals(c, names)
        dev(c, "heal")
        is_back = until(lambda: not refusals(c, list(refused)), 30)

if not refused:
    finish(True, "every database was served at every edge beside the cut link")
edges = {db: len(errors) for db, errors in refused.items()}
errors = {error for by_edge in refused.values() for error in by_edge.values()}
finish(
    False,
    f"{PATIENCE} s after one link was cut, these were refused at so many of the 6 edges: {edges}, "
    f"with {errors}. The other {len(names) - len(refused)} were served at every edge. "
    f"{'All' if is_back else 'Not all'} served once the link was mended",
)
