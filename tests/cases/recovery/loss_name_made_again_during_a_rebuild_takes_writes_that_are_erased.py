"""Writes to a name that is deleted and made again during a reseed go to the old database, and are erased."""

# P1, N1, R6. No fault but the emptied disks that the reseed mends. The reseed rebuilds the deleted database
# after its delete has returned, and serves it under the name beside the new one. Since 843ddfa7 it deletes
# it again at the end (`delete_the_revived`), with the writes that it has acknowledged meanwhile.
# In the control the names are deleted and made again after the reseed.

import json
import random
import shutil
import threading
import time
from contextlib import suppress

from harness import Cluster, Failure, call, cluster, finish, until
from nodes import find, kill, start, through
from operator_kit import CONTROL, JOBS

MANY = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 15000)"

with cluster("--store-latency", 50) as c:
    c.publish("field", 1, JOBS)
    names = [f"db-{n}" for n in range(60)]
    groups = {}
    for name in names:
        made = c.manage("PUT", f"databases/{name}", {"region": c.region, "app": "field"})
        groups[name] = made["group"]
        c.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    # Its rebuild outlasts the others'.
    c.create("big", "field")
    for _ in range(20):
        c.rows("big", f"INSERT INTO jobs(note) {MANY} SELECT hex(randomblob(20)) FROM n")
    c.lake("field", "SELECT 1")
    time.sleep(3)
    edges = find(c, "edge")
    kill(edges)
    for edge in edges:
        shutil.rmtree(edge["dir"])
    start(c, edges)
    time.sleep(8)
    assert until(lambda: "reseed" in c.cli("status").stdout, 60)

    said = []
    reseed = threading.Thread(target=lambda: said.append(c.cli("lake", "reseed", "--yes")))
    reseed.start()

    acknowledged: dict[str, list[int]] = {}

    def make_again() -> None:
        """The first delete waits for the last group's turn, which the rebuild follows."""
        for name in sorted(names, key=groups.get, reverse=True)[:40]:
            while True:
                assert not said or said[0].returncode == 0, said[0].stderr
                try:
                    call("DELETE", f"{c.url}/v1/databases/{name}", None, None)
                    break
                except Failure:
                    time.sleep(0.05)
            with suppress(Failure):
                c.create(name, "field")
                acknowledged[name] = []
            time.sleep(0.05)

    doors = [through(c, node) for node in find(c, "edge", "lake")]
    stop, met_old_rows = threading.Event(), set()

    def write(door: Cluster, first: int) -> None:
        for n in range(first, first + 100_000):
            if stop.wait(0.15):
                return
            if acknowledged:
                name = random.choice(list(acknowledged))
                sql = f"INSERT INTO jobs(id) VALUES ({n}) RETURNING (SELECT min(id) FROM jobs)"
                with suppress(Failure):
                    if door.rows(name, sql, patience=0) == [[1]]:
                        met_old_rows.add(name)
                    acknowledged[name].append(n)

    def have_rejoined() -> bool:
        with suppress(Failure):
            status = call("GET", f"{c.url}/v1/status", None, None)
            are_led = len(status["groups"]) > 1 and all(it["leader"] for it in status["groups"])
            return are_led and "reseed" not in json.dumps(status["problems"])
        return False

    while reseed.is_alive() and not have_rejoined():
        pass
    if CONTROL:
        reseed.join()
    writers = [
        threading.Thread(target=write, args=[d, 100_000 * n]) for n, d in enumerate(doors, 1)
    ]
    for writer in writers:
        writer.start()
    try:
        make_again()
        reseed.join()
    finally:
        stop.set()
    for writer in writers:
        writer.join()
    print("reseed:", said[0].returncode, (said[0].stdout + said[0].stderr).splitlines()[-1])
    print("status:", c.cli("status", "--wait", 30).returncode)
    print("writers read the deleted database's rows in", sorted(met_old_rows))
    wrong = {}
    for name, ids in acknowledged.items():
        for door in doors:
            try:
                held = {n for (n,) in door.rows(name, "SELECT id FROM jobs")}
                if lost := set(ids) - held:
                    wrong[name] = f"lost {len(lost)} of {len(ids)}"
                if 1 in held:
                    wrong[name] = "old rows"
            except Failure as failure:
                wrong[name] = str(failure)[:60]
    finish(
        not wrong,
        f"expected every acknowledged write in {len(acknowledged)} databases, got {wrong}",
    )
