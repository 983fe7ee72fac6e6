"""While a reseed rebuilds emptied groups, their databases are said not to exist, or to have been deleted."""

# E2: "No NOT_FOUND for what exists". recovery.md: an emptied group's "databases are UNAVAILABLE". The group
# rejoins empty (history/src/reseed/group.rs), and its databases come only after the last group's turn
# (mod.rs, `see_to_the_homeless`). In the control the clients ask only after the reseed.

import shutil
import threading
import time

from harness import Failure, cluster, finish, until
from nodes import find, kill, start
from operator_kit import CONTROL, JOBS

MANY = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 15000)"

with cluster("--store-latency", 50) as c:
    c.publish("field", 1, JOBS)
    names = [f"db-{n}" for n in range(12)]
    for name in names:
        c.create(name, "field")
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
    assert until(lambda: "reseed" in c.cli("status").stdout, 60)

    said = []
    reseed = threading.Thread(target=lambda: said.append(c.cli("lake", "reseed", "--yes")))
    reseed.start()
    if CONTROL:
        reseed.join()
    denied: dict[str, str] = {}
    while True:
        for name in names:
            try:
                c.rows(name, "SELECT id FROM jobs", patience=0)
            except Failure as failure:
                if failure.code == "NOT_FOUND":
                    denied[name] = failure.message
        if not reseed.is_alive():
            break
        time.sleep(0.1)
    assert said[0].returncode == 0 and all(c.rows(n, "SELECT id FROM jobs") for n in names)
    finish(
        not denied, f"{len(denied)} databases that exist got NOT_FOUND: {list(denied.values())[:1]}"
    )
