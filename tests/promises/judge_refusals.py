"""Judges the refusals that releases and doubts cause, by the causes that the manual gives."""

from __future__ import annotations

import re
from itertools import pairwise

from app_streams import blames_release
from harness import Json
from model import added_in
from truth import NEVER, Truth
from world import is_ok


def names(plan: Json) -> dict[tuple[str, str], str]:
    """Maps ("", NAME) to a table's id, and (a table's id, NAME) to a column's."""
    found = {("stamp", f"v{plan['stamp']}"): "v"}
    for tid, table in plan["tables"].items():
        found["", table["name"]] = tid
        found |= {(tid, name): cid for cid, name in table["columns"].items()}
    return found


def unfollowable(t: Truth, old: int, new: int) -> set[str]:
    """The tables that events can't take from one version to another, as docs/live.md lists them.

    In each, a name has been reused or brought back. No release of this app changes a key.
    """
    plan, before = t.model.plans[new], names(t.model.plans[old])
    used = {name for it in t.model.plans.values() if it["version"] <= old for name in names(it)}
    found = set()
    for (owner, name), meaning in names(plan).items():
        is_restated = meaning in plan["added"] and added_in(meaning) > old
        is_sent = meaning not in plan["formulas"]
        if (owner, name) in used and before.get((owner, name)) != meaning:
            if is_sent and not is_restated:
                found.add(plan["tables"].get(owner or meaning, {"name": owner})["name"])
    return found


def stream_ends(t: Truth) -> None:
    gaps = {it["snapshot"]: it for it in t.of("gap")}
    expired = {it["after"] for it in t.of("no-gap") if it["cause"] == "PAST_RETENTION"}
    sent = {(it["event"]["snapshot"], it["event"].get("db_id")) for it in t.of("app-event")}
    for line in filter(blames_release, t.of("app-listen")):
        after = line["at"][1]
        gap = min((it for it in gaps if after < it <= line.get("until", NEVER)), default=0)
        tables = unfollowable(t, *gaps[gap]["stamps"]) if gap else set()
        if (
            after in expired
        ):  # The gap expired or was lost before it was found, so any may be meant.
            stamps = [it["stamp"] for _, it in sorted(t.model.plans.items())]
            gap, tables = 0, {name for it in pairwise(stamps) for name in unfollowable(t, *it)}
        withheld = [
            (snapshot, db)
            for snapshot, db in sent
            if db and after < snapshot <= gap and t.pasts[db].erasing > line["t1"]
        ]
        t.check(
            "F4 H11",
            "an app's stream ends only just before a release that events can't express",
            tables & set(re.findall(r"\w+", line["message"])) and not withheld,
            line,
            gap,
            tables,
            withheld[:3],
        )


def is_held_back(t: Truth, line: Json) -> bool:
    """Whether a feed that is bounded by time reads a default that some database has yet to take."""
    said = re.search(r"has yet to take version (\d+) .* column (\w+) of", line["message"])
    if not said or "_time >" not in line.get("sql", ""):
        return False
    version = int(said[1])
    plan = t.model.plans.get(version, t.model.plans[1])
    states = [t.state_at(db, line["at"]) for db in list(t.pasts)]
    return version in map(added_in, plan["added"] | plan["formulas"]) and any(
        not it or 0 < it.version < version for it in states
    )


def harms_to_older(line: Json) -> list[str]:
    """What a release would do to the versions that it leaves live, in the words of its refusal."""
    if line["op"] != "publish" or line["body"].get("retire_before") == line["version"]:
        return []
    strands = line["moves_data"] and "abandon_writes" not in line["body"]
    return ["ROWID"] * line["takes_rowids"] + ["--abandon-writes"] * strands


def is_rightly_refused(line: Json) -> bool:
    """A release with several moves may be asked for more names than it has given so far."""
    words = harms_to_older(line) + ["--abandon-writes"] * line.get("moves_data", False)
    return line["code"] == "BAD_REQUEST" and any(it in line["message"] for it in words)


def releases(t: Truth) -> None:
    for line in t.of("publish", "steer"):
        if harms_to_older(line):
            t.check(
                "V8", "a release that would harm a live version is refused", not is_ok(line), line
            )
        if "--abandon-writes" in line.get("message", ""):
            is_needed = line["moves_data"] and line["body"].get("retire_before") != line["version"]
            t.check("E2 V8", "only a release that moves data must abandon writes", is_needed, line)


def restores(t: Truth) -> None:
    for line in t.ok("restore"):
        if doubts := {it["name"] for it in line["reply"].get("doubts", [])}:
            is_accepted = doubts <= set(line["body"].get("accept", []))
            t.check(
                "C2",
                "a restore goes ahead only with each doubt accepted",
                is_accepted,
                line,
                doubts,
            )


JUDGES = [stream_ends, releases, restores]
