"""A reseed serves a sealed database again at its source, though a cut-off region has adopted it."""

# ap-south is cut off while databases move there, so their sources stay sealed. The store is then
# put back, and ap-south's edges are declared dead. Control: the moves end before the cut.

import time
from concurrent.futures import ThreadPoolExecutor

from harness import finish, now, until
from leases_kit import CONTROL, create
from nodes import back_up, dev, find, kill, put_back, start
from record_kit import in_background, once, regions

NAMES = [f"shop-{n}" for n in range(100)]

with regions("200", "--regions", 3, "--edge-threads", 2) as c, ThreadPoolExecutor(101) as pool:
    list(pool.map(lambda db: create(c, db, "eu-west"), NAMES))
    time.sleep(3)
    back_up(find(c, "store"))
    west, south = find(c, "eu-west")[0], find(c, "ap-south")[0]

    def cut_off() -> None:
        until(lambda: c.manage("GET", "databases?region=ap-south")["databases"], 30)
        time.sleep(12 if CONTROL else 0)
        for other in ("lake", "eu-west", "us-east"):
            dev(c, "cut", "ap-south", other)

    cutting = pool.submit(cut_off)
    for db in NAMES:
        in_background(west, f"databases/{db}/move", {"region": "ap-south"})
        time.sleep(0.04)
    cutting.result()
    kill(find(c, "store"))
    put_back(find(c, "store"))
    start(c, find(c, "store"))
    for edge in find(c, "ap-south"):
        assert any(c.cli("cluster", "declare-dead", edge["name"]).returncode == 0 for _ in range(5))
    c.cli("lake", "reseed", "--yes").check_returncode()

    def has_two_homes(db: str) -> bool:
        writes = [
            once(it, db, f"INSERT INTO jobs VALUES ('{it['region']}')", timeout=6)
            for it in (south, west)
        ]
        read = once(west, db, "SELECT note FROM jobs WHERE note = 'ap-south'", timeout=6)
        return writes == [[], []] and read == []

    doubled = [db for db, has in zip(NAMES, pool.map(has_two_homes, NAMES), strict=True) if has]
    if doubled:
        finish(False, f"both regions acknowledged writes to {doubled}")

    kill(find(c, "ap-south"))
    c.cli("cluster", "write-off", "--recover-to", "eu-west", "--switched-off").check_returncode()
    list(pool.map(lambda db: c.rows(db, "INSERT INTO jobs VALUES ('last')", patience=60), NAMES))
    read, end = "SELECT note FROM jobs ORDER BY note", now()
    differs = pool.map(lambda db: c.rows(db, read) != c.rows(f"{db}/at/{end}", read), NAMES)
    wrong = [db for db, does in zip(NAMES, differs, strict=True) if does]
    finish(not wrong, f"none had two homes. After the write-off, the lake differs for {wrong}")
