"""Judges the refusals that releases and doubts cause, by the causes that the manual gives."""

from __future__ import annotations

import re
from collections import defaultdict
from itertools import pairwise

from app_streams import blames_release
from harness import Json
from model import State, added_in
from operators import named_in
from truth import NEVER, Past, Truth
from world import Moment, is_ok

MOST_NAMESAKES = 8  # that a node looks up for the cursor 1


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


def ends_at_release(t: Truth, line: Json) -> bool:
    """Whether a listener with no version was stopped by a release that loses or reuses a name."""
    said = re.search(r"the release in record (\d+)", line["message"])
    if not said or line["op"] != "listen" or line["version"]:
        return False
    past, lsn = t.pasts[line["db"]], int(said[1])
    before, after = past.state(lsn - 1), past.state(lsn)
    if not before or not after:  # The model can't place every record, but this one must exist.
        return any(it.lsn >= lsn for it in past.records.values())
    old, new = (t.model.plans[it.version] for it in (before, after))
    earlier = [names(it) for it in t.model.plans.values() if it["version"] <= before.version]
    given = [(name, it) for name, it in names(new).items() if names(old).get(name) != it]
    is_reused = any(had.get(name, it) != it for name, it in given for had in earlier)
    is_back = bool(unfollowable(t, before.version, after.version))
    return is_reused or is_back or bool(set(old["tables"]) - set(new["tables"]))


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


def is_everywhere(line: Json) -> bool:
    return is_ok(line) and not line["reply"]["groups_behind"]


def retirements(t: Truth) -> dict[int, tuple[int, int]]:
    """When each version may first have been retired or withdrawn, and when it surely was."""
    found: dict[int, tuple[int, int]] = defaultdict(lambda: (NEVER, NEVER))
    for line in t.of("publish", "steer"):
        for version in (
            [line["version"]]
            if line["body"].get("withdraw")
            else range(line["body"].get("retire_before", 0))
        ):
            surely = line["t1"] if is_everywhere(line) else NEVER
            found[version] = min(found[version][0], line["t0"]), min(found[version][1], surely)
    return found


def blames_held_back(line: Json) -> bool:
    return line.get("code") == "PAST_RETENTION" and "has yet to take" in line["message"]


def may_be_behind(past: Past, version: int, at: Moment) -> bool:
    """Whether a database may have been on an earlier version at a moment, by all its records."""
    kind, number = at
    records = sorted((it for it in past.records.values() if it.version), key=lambda it: it.lsn)
    if not records or records[0].version >= version or (getattr(records[0], kind) or 0) > number:
        return False
    ends = [it for it in records if it.version >= version] + [past.deleted] * bool(past.deleted)
    return all((getattr(it, kind) or NEVER) > number for it in ends)


def is_held_back(t: Truth, line: Json) -> bool:
    """Whether the query reads the default or formula that its error names, before some database
    has taken it. Only a query that replays changes after a time can be refused for that."""
    said = re.search(r"take version (\d+) .* column (\w+) of (\w+)", line["message"])
    if not said or not re.search(rf"\*, _seq.* history\.{said[3]} WHERE _time >", line["sql"]):
        return False
    version, plan = int(said[1]), t.model.plans[line["stamp"]]
    cid = names(plan).get((names(plan).get(("", said[3]), ""), said[2]), "")
    is_filled = added_in(cid) == version and cid in plan["added"] | plan["formulas"]
    return is_filled and any(may_be_behind(it, version, line["at"]) for it in t.pasts.values())


def held_back(t: Truth) -> None:
    for line in t.of("again"):
        rule = "a feed is held back only by a default that it reads and a database lacks"
        t.check("E2 H11", rule, not blames_held_back(line) or is_held_back(t, line), line)


def may_refuse_cursor_one(t: Truth, line: Json) -> bool:
    """Under a reused name, the cursor 1 is taken only if the lake shows that none of the name's
    databases was created with rows. It can't show that of one that is erased, expired or lost."""
    earlier = t.namesakes.get(line["db"], [])
    if line["op"] != "listen" or line["at"] != ["record", 1] or not earlier:
        return False
    horizon = line["t1"] - (t.options["retention"] * 10**6 or NEVER) + 10**6
    horizon = max([horizon, *(it["t1"] for it in t.of("disaster") if it["t0"] < line["t1"])])
    holders = [t.pasts[it] for it in (line["db"], *earlier)]
    return len(earlier) > MOST_NAMESAKES or any(
        past.erasing < line["t1"]
        or any((past.state(1) or State(0, {})).tables.values())  # a release may seed a table
        or any(it.cause == "copy" or it.time < horizon for it in past.records.values())
        for past in holders
    )


def unabandoned(line: Json) -> list[list[str]]:
    """The names of each column that a release or a withdrawal moves, and has yet to abandon."""
    given = set(line["body"].get("abandon_writes", []))
    is_alone = line["body"].get("retire_before") == line["version"]
    return [] if is_alone else [it for it in line["moves"] if not given & set(it)]


def strands_rowids(line: Json) -> bool:
    return bool(line.get("takes_rowids")) and line["body"].get("retire_before") != line["version"]


def is_rightly_refused(line: Json) -> bool:
    """`releases` judges the names that a refusal asks for."""
    is_for_rowids = strands_rowids(line) and "ROWID" in line["message"]
    is_for_moves = bool(named_in(line, "--abandon-writes"))
    return line["code"] == "BAD_REQUEST" and (is_for_rowids or is_for_moves)


def releases(t: Truth) -> None:
    for line in t.of("publish", "steer"):
        left = unabandoned(line)
        if left or strands_rowids(line):
            rule = "a release that would harm a live version is refused"
            t.check("V8", rule, not is_ok(line), line)
        if asked := named_in(line, "--abandon-writes"):
            rule = "a release is asked to abandon only what it moves or adds and has yet to abandon"
            added = set(line.get("additions", [])) - set(line["body"].get("abandon_writes", []))
            t.check("E2 V8", rule, asked <= added | {name for it in left for name in it}, line)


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


JUDGES = [stream_ends, held_back, releases, restores]
