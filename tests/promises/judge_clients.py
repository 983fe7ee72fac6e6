"""Judges the real clients of the app's databases, which don't show a reply's position.

A write's place is that of its record. A read takes the earliest place that has its rows and is not
below any that was seen before it began. If that fails, no later choice could have succeeded.
"""

from __future__ import annotations

import re
from bisect import bisect_left
from collections import defaultdict

from harness import Json
from judge_homes import may_be_lost, slack, whole
from truth import Floor, Record, Truth
from world import NO_REPLY, is_ok

READS = {
    "read": ("P3 P6", "a read through the package has the rows of a moment in its call"),
    "replica": ("Y3 Y4", "a replica's sync leaves the rows of a moment in its call"),
}
# How libSQL says that it could not reach a node, or that a reply broke off.
BROKEN_LINK = (
    "killed|tcp connect|[Cc]onnection (reset|closed)|IncompleteMessage|Io, Os|hyper::Error"
)
# If an edge refuses the first request after a file is opened, libSQL hides that error. It tries an
# older protocol, and reports that this failed.
HIDDEN_REFUSAL = "without a wal_index|PrimaryHandshakeTimeout"


def order(t: Truth) -> None:
    lines = defaultdict(list)
    for line in t.ok("write", "read", "replica"):
        if "via" in line and not may_be_lost(t, line):
            lines[line["db"]].append(line)
    floors = {}
    for db, calls in lines.items():
        seen = Floor([])
        # A replica's write and its sync are one call, and the sync must have the write.
        for line in sorted(calls, key=lambda it: (it["t1"], it["op"] != "write")):
            floor = max(t.floors[db].before(line["t0"]), seen.before(line["t0"]))
            if line["op"] == "write":
                lsn = place_write(t, line, floor)
            else:
                own = [lsn for _, lsn in t.places.get(line.get("wid", 0), [])]
                lsn = place_read(t, line, max([floor, *own]))
            seen.add(line["t1"], lsn)
        floors[db] = seen
    for line in t.ok("read", "pull"):
        if "via" not in line and line["db"] in floors:
            floor = floors[line["db"]].before(line["t0"])
            rule = "no position is below what a real client had seen"
            t.check("P3", rule, line["lsn"] >= floor, line, floor)


def place_write(t: Truth, line: Json, floor: int) -> int:
    places = [lsn for _, lsn in t.places.get(line["wid"], [])]
    if not t.intents[line["wid"]]["doomed"] and (places or t.is_followed(line, slack(t))):
        rule = "a real client's write is in a record after all that was seen before"
        t.check("P1 P3", rule, places and places[0] > floor, line, places, floor)
    return places[0] if places else 0


def place_read(t: Truth, line: Json, floor: int) -> int:
    past = t.pasts[line["db"]]
    if not t.is_followed(line, slack(t)):
        return 0
    later = past.known[bisect_left(past.known, floor, key=lambda it: it.lsn) :]
    window = [it for it in later if it.time <= line["t1"] + slack(t)]
    found = next((it.lsn for it in window if has_rows(t, line, it, window)), 0)
    if found or not window or not window[0].state:
        t.check(*READS[line["op"]], found, line, f"no record from {floor} on is so early")
    else:
        span = f"records {window[0].lsn} to {window[-1].lsn}"
        t.same(*READS[line["op"]], *whole(t, line, window[0].state), line, span)
    return found


def has_rows(t: Truth, line: Json, record: Record, window: list[Record]) -> bool:
    """With no version in its URL, a sync may have taken its version before it took its rows."""
    versions = {line["version"]}
    if line["op"] == "replica" and not line["version"]:
        versions = {it.version for it in window if it.lsn <= record.lsn}
    views = (whole(t, line | {"version": it}, record.state) for it in versions if record.state)
    return any(got == right for got, right in views)


def replicas(t: Truth) -> None:
    crashed = set()  # The manual says that these must sync again until that succeeds.
    for line in t.of("replica"):
        message, file = line.get("message", ""), line["file"]
        if message == "killed":
            crashed.add(file)
        elif is_ok(line):
            crashed.discard(file)
        is_explained = bool(re.search(f"{BROKEN_LINK}|{HIDDEN_REFUSAL}", message))
        is_explained |= "WalConflict" in message and file in crashed
        rule = "a replica fails only by an edge's error or a broken link"
        t.check("Y3 E2", rule, line["status"] != NO_REPLY or is_explained, line)
    for line in t.of("caught-up"):
        t.check("Y1 Y3 R1", "each phone and replica catches up in the end", line["is_done"], line)


JUDGES = [order, replicas]
