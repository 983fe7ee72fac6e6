"""After a reseed, a write-off deletes databases that a live group had sealed for a lost one."""

# They should go back to that group, as they do with no reseed.

# ap-south dies while databases move there, so their sources stay sealed, with every row. The store
# is put back, the cluster reseeded, and ap-south written off with no --recover-to. docs/recovery.md
# says that a database whose move had not ended is resumed at its source.
# Here the reseed has dropped its copy (`compare_all`), and its report doesn't say so.
# Control: the moves end before the region dies. It takes about three minutes.

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from edge_kit import attempt
from harness import finish, until
from leases_kit import CONTROL, create
from nodes import back_up, find, kill, put_back, send, start
from record_kit import in_background, regions

NAMES: list[str] = [f"shop-{n}" for n in range(60)]

with regions("200", "--regions", 3, "--edge-threads", 2) as c, ThreadPoolExecutor(61) as pool:
    list(pool.map(lambda db: create(c, db, "eu-west"), NAMES))
    time.sleep(3)
    back_up(find(c, "store"))
    list(pool.map(lambda db: c.rows(db, "INSERT INTO jobs VALUES ('confirmed')"), NAMES))
    west, south = find(c, "eu-west")[0], find(c, "ap-south")

    def lose_the_region() -> None:
        until(lambda: c.manage("GET", "databases?region=ap-south")["databases"], 30)
        time.sleep(15 if CONTROL else 0)
        kill(south)

    losing = pool.submit(lose_the_region)
    for db in NAMES[:40]:
        in_background(west, f"databases/{db}/move", {"region": "ap-south"})
        time.sleep(0.1)
    losing.result()
    for edge in south:
        assert any(c.cli("cluster", "declare-dead", edge["name"]).returncode == 0 for _ in range(9))
    kill(find(c, "store"))
    put_back(find(c, "store"))
    start(c, find(c, "store"))
    lake = find(c, "lake")[0]
    report = json.load(send(lake, "/v1/lake/reseed", {"yes": True}, 400).getresponse())
    steps = Counter((it["action"], it["discards_writes"]) for it in report["databases"])
    print(f"the reseed's steps, and whether they discard writes: {dict(steps)}")
    compared = {it["name"] for it in report["databases"] if it["action"] == "reseed"}
    at_source: list[str] = [db for db in NAMES if db in compared]
    done = c.cli("cluster", "write-off", "--yes", "--switched-off")
    done.check_returncode()
    read = "SELECT note FROM jobs WHERE note = 'confirmed'"
    reads = list(pool.map(lambda db: attempt(c, db, read, patience=30), at_source))
    gone = [(db, str(it)) for db, it in zip(at_source, reads, strict=True) if it != [["confirmed"]]]
    finish(not gone, f"{len(gone)} of {len(at_source)} that eu-west had whole are gone: {gone[:2]}")
