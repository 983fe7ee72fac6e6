"""A region that returns during its write-off says `NOT_FOUND` of databases that still exist."""

# Clients don't retry that, and listeners drop their cursors. Control: the links stay cut.

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from erasure_kit import fetch
from harness import Failure, Json, finish
from leases_kit import CONTROL, create
from nodes import dev, find
from record_kit import once, regions

NAMES = [f"shop-{n}" for n in range(6)]

with regions("100", "--regions", 3, "--edge-threads", 2) as c, ThreadPoolExecutor(40) as pool:
    list(pool.map(lambda db: create(c, db, "ap-south"), NAMES))
    edges = find(c, "ap-south")
    for other in ("us-east", "eu-west", "lake"):
        dev(c, "cut", "ap-south", other)
    for edge in edges:
        assert any(c.cli("cluster", "declare-dead", edge["name"]).returncode == 0 for _ in range(5))
    with suppress(Failure):
        c.manage("POST", "lake/write-off", {"recover_to": ["us-east"]})
    assert c.manage("GET", "lake/write-off")["wait_seconds"] > 0
    end = time.monotonic() + 14

    def keep_writing(edge: Json, db: str) -> int:
        answers = Counter[str]()
        while time.monotonic() < end:
            answers[str(once(edge, db, "INSERT INTO jobs VALUES ('more')", timeout=3))] += 1
            time.sleep(0.05)
        return answers["NOT_FOUND"]

    def listen(edge: Json, db: str) -> bytes:
        return fetch(edge["url"], "GET", f"/db/{db}/changes", seconds=8)[1]

    writers = [pool.submit(keep_writing, edge, db) for edge in edges for db in NAMES]
    listeners = [pool.submit(listen, edge, db) for edge in edges for db in NAMES]
    time.sleep(1)
    if not CONTROL:
        dev(c, "heal")
    writes = sum(it.result() for it in writers)
    streams = sum(b"NOT_FOUND" in it.result() for it in listeners)
    body = {"recover_to": ["us-east"], "switched_off": True}
    recovered = c.manage("POST", "lake/write-off", body)["recovered"]

finish(
    writes + streams == 0,
    f"{writes} writes and {streams} streams got NOT_FOUND. {len(recovered)} were recovered",
)
