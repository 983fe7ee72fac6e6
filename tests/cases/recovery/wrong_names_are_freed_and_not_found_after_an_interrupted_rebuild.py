"""After a reseed has died in the middle of a rebuild, databases are not found, and deletes are undone."""

# E2, R6, N1. The lake nodes are killed once they have rebuilt a database. Whatever clients are told
# from then on must still hold after the next reseed. In the control they wait for that reseed.

import shutil
import threading
from contextlib import suppress

from harness import DIRECT, Failure, call, cluster, finish, until
from nodes import find, kill, start, status
from operator_kit import CONTROL, IDS, JOBS

MANY = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 15000)"
KEPT, DELETED, REMADE = ([f"{kind}-{n}" for n in range(4)] for kind in ["kept", "gone", "again"])

with cluster("--store-latency", 50) as c:
    c.publish("field", 1, JOBS)
    for name in KEPT + DELETED + REMADE:
        c.create(name, "field")
        c.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    # Its rebuild outlasts the others'.
    c.create("big", "field")
    for _ in range(6):
        c.rows("big", f"INSERT INTO jobs(note) {MANY} SELECT hex(randomblob(20)) FROM n")
    c.lake("field", "SELECT 1")
    assert until(lambda: c.lake("field", "SELECT 1") and c.cli("status").returncode == 0, 60)
    edges, lakes = find(c, "edge"), find(c, "lake")
    kill(edges)
    for edge in edges:
        shutil.rmtree(edge["dir"])
    start(c, edges)
    assert until(lambda: "reseed" in c.cli("status").stdout, 60), status(c)

    def reseed() -> None:
        assert until(lambda: c.cli("lake", "reseed", "--yes").returncode == 0, 120)

    def has_rebuilt_a_home() -> bool:
        """The catalog is the first."""
        lines = []
        for lake in lakes:
            with DIRECT.open(lake["url"].rstrip("/") + "/metrics") as reply:
                lines += reply.read().decode().splitlines()
        counts = [it for it in lines if it.startswith("tidewater_recovered_databases_total")]
        return any(float(it.split()[-1]) > 1 for it in counts)

    first = threading.Thread(target=c.cli, args=["lake", "reseed", "--yes"])
    first.start()
    while first.is_alive() and not has_rebuilt_a_home():
        pass
    kill(lakes)
    first.join()
    start(c, lakes)
    if CONTROL:
        reseed()

    def answer(name: str) -> object:
        try:
            return c.rows(name, "SELECT min(id) FROM jobs", patience=0)
        except Failure as failure:
            return failure.code

    wrong: dict[str, object] = {n: "NOT_FOUND" for n in [*KEPT, "big"] if answer(n) == "NOT_FOUND"}
    for name in DELETED + REMADE:
        with suppress(Failure):
            call("DELETE", f"{c.url}/v1/databases/{name}", None, c.token)
    reseed()
    for name in DELETED + REMADE:
        c.manage("DELETE", f"databases/{name}")
    for name in REMADE:
        c.create(name, "field")
        c.rows(name, "INSERT INTO jobs(id) VALUES (2)")

    expected = dict.fromkeys(KEPT, [[1]]) | dict.fromkeys(REMADE, [[2]])
    wrong |= {n: got for n, rows in expected.items() if (got := c.rows(n, IDS)) != rows}
    wrong |= {n: got for n in DELETED if (got := answer(n)) != "NOT_FOUND"}
    in_lake = c.lake("field", "SELECT _db, id FROM jobs WHERE _db != 'big'")
    if sorted(in_lake) != sorted([n, rows[0][0]] for n, rows in expected.items()):
        wrong["the lake"] = in_lake
    assert c.rows("big", "SELECT count(*) FROM jobs") == [[90_000]]
    finish(not wrong, f"expected what clients were told to hold, got {wrong}")
