"""A member whose disk is short for 16 s deletes its old replica, which had the last sound copy of a page.

While one edge is away, the same page of an idle database is damaged on the other two. The edge returns
with too little room for its copy, and after two tries deletes its replica, though that frees too little. Room is
made a second later. No member has the page any more, and reads of an acknowledged row fail for good.

Promise: D4, and docs/guarantees.md: such a page "is repaired from the third, even if that one is far behind
and needs a copy".

Cause: `make_room_for` in crates/edge/src/copy/receiver.rs takes `Chunk::is_checked` to mean that the sender's
replica is sound. But the sender reads only the blocks that the receiver lacks, so it has checked none of
those that the deletion destroys. Unlike a drain (D5), it waits for no audit.

With --control, the disk has room, and the page is repaired.
"""

import shutil
import sys
import time
from contextlib import suppress
from pathlib import Path

from edge_kit import attempt, numbers
from harness import Cluster, Json, cluster, finish, until
from nodes import find, kill, start
from stress_kit import small_disk

NOTE, FREE_MIB = "the-only-invoice-7f3a91c2", 30


def write(c: Cluster, sql: str) -> None:
    assert until(lambda: attempt(c, "acme", sql) == [], 30), sql


def add_photos(c: Cluster, megabytes: int) -> None:
    for _ in range(megabytes):
        write(c, f"INSERT INTO photos SELECT randomblob(1000) FROM {numbers(1000)}")


def packs_with_note(edge: Json) -> list[Path]:
    found = []
    for file in Path(edge["dir"], "groups").rglob("*"):
        with suppress(OSError):
            if "pack" in str(file.relative_to(edge["dir"])) and NOTE.encode() in file.read_bytes():
                found.append(file)
    return found


def log(c: Cluster) -> str:
    return (c.folder / "logs" / "us-east-3.log").read_text()


flags = ["--page-cache", "4MiB", "--buffer", "32MiB", "--lakes", 1, "--edge-threads", 1]
# A small disk keeps 32 MiB of log for a member that is away, and not 256.
with cluster(*flags) as c, small_disk(c, find(c, "edge"), 370):
    c.create("acme")
    group = c.manage("GET", "databases/acme")["group"]
    for idle in (f"shop-{n}" for n in range(100)):
        c.create(idle)
        if c.manage("GET", f"databases/{idle}")["group"] == group:
            break
    c.rows(idle, f"CREATE TABLE invoices AS SELECT '{NOTE}' AS note")
    write(c, "CREATE TABLE photos (image BLOB)")
    assert until(lambda: add_photos(c, 1) or all(map(packs_with_note, find(c, "edge"))), 20)

    installed = f"installed a copy group={group} "
    (away,) = find(c, "us-east-3")
    kill([away])
    add_photos(c, 70)
    time.sleep(5)
    for edge in find(c, "us-east-1", "us-east-2"):
        assert packs_with_note(edge)
        for pack in packs_with_note(edge):
            with pack.open("r+b") as file:
                file.seek(pack.read_bytes().rindex(NOTE.encode()))
                file.write(b"T")

    filler = Path(away["dir"], "filler")
    room = shutil.disk_usage(away["dir"]).free - (FREE_MIB << 20)
    filler.write_bytes(b"" if "--control" in sys.argv else bytes(room))
    start(c, [away])
    until(lambda: log(c).count("a copy was dropped") >= 2 or installed in log(c), 60)
    time.sleep(1)
    filler.unlink()
    has_caught_up = until(lambda: installed in log(c), 100)
    attempt(c, "acme", "SELECT sum(length(hex(image))) FROM photos", 0)  # empties the cache
    until(lambda: attempt(c, idle, "SELECT note FROM invoices", 0) == [[NOTE]], 30)
    rows = attempt(c, idle, "SELECT note FROM invoices", 0)
    sound = [edge["name"] for edge in find(c, "edge") if packs_with_note(edge)]
    dropped, deleted = log(c).count("a copy was dropped"), "old replica is deleted" in log(c)
    problems = [it["what"] for it in c.manage("GET", "status")["problems"] if "damage" in str(it)]

finish(
    rows == [[NOTE]],
    f"the read gave {rows}; sound pages are at {sound}; {dropped} copies were dropped; "
    f"old replica deleted: {deleted}; caught up: {has_caught_up}; status: {problems}",
)
