"""A write-off that breaks off and is run again deletes sealed databases that it was resuming."""

# A reseed has left them to it. Control: their source doesn't restart during the write-off.

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from edge_kit import attempt
from harness import DIRECT, finish, now, until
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
    assert at_source, "no move was caught at its seal"
    if not CONTROL:

        def rebuilt() -> list[str]:
            text = DIRECT.open(f"{lake['url']}/metrics", timeout=10).read().decode()
            return [it for it in text.splitlines() if "recovered_databases_total" in it]

        before, sources = rebuilt(), find(c, "eu-west")
        first, outcome = in_background(lake, "lake/write-off", {"yes": True, "switched_off": True})
        while first.is_alive() and rebuilt() == before:
            time.sleep(0.005)
        kill(sources)
        first.join(45)
        print(f"killed eu-west, and the first call gave {outcome}", flush=True)
        start(c, sources)
        first.join()
        c.rows(NAMES[-1], "SELECT 1", patience=60)
    said = c.manage("POST", "lake/write-off", {"yes": True, "switched_off": True})
    print(f"resumed: {said['resumed']}, deleted: {said['databases']}", flush=True)
    read = "SELECT note FROM jobs WHERE note = 'confirmed'"
    reads = list(pool.map(lambda db: attempt(c, db, read, patience=20), at_source))
    gone = [(db, str(it)) for db, it in zip(at_source, reads, strict=True) if it != [["confirmed"]]]
    if gone:
        finish(False, f"{len(gone)} of {len(at_source)} are gone: {gone[:2]}")
    list(pool.map(lambda db: c.rows(db, "INSERT INTO jobs VALUES ('last')"), at_source))
    read, end = "SELECT note FROM jobs ORDER BY note", now()
    differs = pool.map(lambda db: c.rows(db, read) != c.rows(f"{db}/at/{end}", read), at_source)
    wrong = [db for db, does in zip(at_source, differs, strict=True) if does]
    finish(not wrong, f"none is gone, and the lake differs for {wrong}")
