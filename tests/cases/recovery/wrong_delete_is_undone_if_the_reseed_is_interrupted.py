"""A database that is deleted while a reseed rebuilds it is served for good, if that reseed is interrupted."""

# R6, N1, H8. recovery.md: "run it again". 843ddfa7 deletes such a database again, but only at the end of
# the run, and from a list in that run's memory (`Reseeding::recovered`). A second run finds its group in
# step, and leaves it alone. In the control the lake node is not killed.

import json
import shutil
import threading
import time
from contextlib import suppress

from harness import Failure, call, cluster, finish, until
from nodes import find, kill, start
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
    for _ in range(10):
        c.rows("big", f"INSERT INTO jobs(note) {MANY} SELECT hex(randomblob(20)) FROM n")
    c.lake("field", "SELECT 1")
    time.sleep(3)
    edges = find(c, "edge")
    kill(edges)
    for edge in edges:
        shutil.rmtree(edge["dir"])
    start(c, edges)
    time.sleep(8)

    said = []
    reseed = threading.Thread(target=lambda: said.append(c.cli("lake", "reseed", "--yes")))
    reseed.start()
    deleted = []

    def delete_all() -> None:
        """The first delete waits for the last group's turn, which the rebuild follows."""
        for name in sorted(names, key=groups.get, reverse=True):
            while reseed.is_alive() and not seen:
                try:
                    call("DELETE", f"{c.url}/v1/databases/{name}", None, None)
                    deleted.append(name)
                    break
                except Failure:
                    time.sleep(0.05)
            time.sleep(0.1)

    def is_served(name: str) -> bool:
        with suppress(Failure):
            return c.rows(name, "SELECT id FROM jobs", patience=0) == [[1]]
        return False

    def have_rejoined() -> bool:
        with suppress(Failure):
            status = call("GET", f"{c.url}/v1/status", None, None)
            are_led = len(status["groups"]) > 1 and all(it["leader"] for it in status["groups"])
            return are_led and "reseed" not in json.dumps(status["problems"])
        return False

    while reseed.is_alive() and not have_rejoined():
        pass
    seen: list[str] = []
    threading.Thread(target=delete_all, daemon=True).start()
    while reseed.is_alive() and not seen:
        seen += [n for n in deleted[:] if is_served(n)]
        time.sleep(0.005)
    if not CONTROL:
        kill(find(c, "lake"))
        start(c, find(c, "lake"))
    print("deleted, and served during the reseed:", seen)
    reseed.join()
    print(said[0].returncode, (said[0].stdout + said[0].stderr).splitlines()[-1])
    assert until(lambda: c.cli("lake", "reseed", "--yes").returncode == 0, 60)
    print("status", c.cli("status", "--wait", 30).returncode)
    time.sleep(3)
    served = [n for n in deleted if is_served(n)]
    in_lake = [n for (n,) in c.lake("field", "SELECT DISTINCT _db FROM jobs") if n in deleted]
    finish(not served and not in_lake, f"deleted, but served: {served}; in the lake: {in_lake}")
