"""A reseed gives a second home to a database that has just moved into a region that is cut off."""

# ap-south loses its links to the other regions during moves, and then its link to the lake. So the
# lake sees some adoptions that the source and the catalog don't. Its edges are declared dead, and
# serve on under their leases. Only a write-off may recover their databases (P3, W3, W7 and R14).
# Control: the moves end before the links are cut.

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from edge_kit import attempt
from harness import SKIPPED, finish, until
from leases_kit import CONTROL, create
from nodes import dev, find, kill
from record_kit import in_background, once, regions

NAMES = [f"shop-{n}" for n in range(60)]

with regions("200", "--regions", 3, "--edge-threads", 2) as c, ThreadPoolExecutor(61) as pool:
    list(pool.map(lambda db: create(c, db, "eu-west"), NAMES))
    time.sleep(3)
    west, south = find(c, "eu-west")[0], find(c, "ap-south")[0]

    def cut_off() -> None:
        until(lambda: c.manage("GET", "databases?region=ap-south")["databases"], 30)
        time.sleep(12 if CONTROL else 0)
        dev(c, "cut", "ap-south", "eu-west")
        dev(c, "cut", "ap-south", "us-east")
        time.sleep(2)
        dev(c, "cut", "ap-south", "lake")

    cutting = pool.submit(cut_off)
    for db in NAMES:
        in_background(west, f"databases/{db}/move", {"region": "ap-south"})
        time.sleep(0.08)
    cutting.result()
    for edge in find(c, "ap-south"):
        assert any(c.cli("cluster", "declare-dead", edge["name"]).returncode == 0 for _ in range(5))
    reseed = c.cli("lake", "reseed")
    if "drop_copy" not in reseed.stdout and not CONTROL:
        print("the cut caught no move between its adoption and its end")
        sys.exit(SKIPPED)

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

    # The write-off must then see to each database that the reseed has left alone.
    kill(find(c, "ap-south"))
    c.cli("cluster", "write-off", "--recover-to", "eu-west", "--switched-off").check_returncode()
    reads = pool.map(lambda db: attempt(c, db, "SELECT 1 FROM jobs LIMIT 0", patience=60), NAMES)
    unserved = [(db, read) for db, read in zip(NAMES, reads, strict=True) if read != []]
    finish(not unserved, f"none had two homes. After the write-off, these are down: {unserved}")
