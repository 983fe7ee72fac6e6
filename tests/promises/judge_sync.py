"""Judges what phones are told of their pushes. `judge_homes` judges the rows and the records."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator

from harness import Json
from judge_homes import may_be_lost, slack
from judge_refusals import retirements
from truth import NEVER, Truth

APPLIED = "applied"


def outcomes(t: Truth) -> dict[int, list[tuple[str, Json]]]:
    """For each transaction, what each reply said of it: APPLIED, or a rejection's code."""
    told = defaultdict(list)
    for line in t.ok("push"):
        applied, rejected = line["reply"]["applied"], line["reply"]["rejected"]
        said = [APPLIED] * applied + ([rejected["code"]] if rejected else [])
        for wid, outcome in zip(line["wids"], said, strict=False):
            told[wid].append((outcome, line))
    return told


def pushes(t: Truth) -> None:
    retired = retirements(t)
    for wid, told in outcomes(t).items():
        # What a phone is told after a disaster must hold, whatever it was told during it.
        sure, kept = [it for it in told if not may_be_lost(t, it[1])], t.kept_places(wid)
        if not sure or kept is None:
            continue
        intent, (outcome, line) = t.intents[wid], sure[0]
        for again, repeat in sure[1:]:
            t.check("Y1", "a repeated push gets its first outcome", again == outcome, repeat, wid)
        if outcome != APPLIED:
            t.check("Y1", "a rejected transaction is never applied", not kept, line, wid)
            has_cause = (
                outcome == intent["doomed"]
                or (outcome == "SCHEMA_CHANGED" and retired[intent["version"]][0] < line["t1"])
                or (outcome == "ROW_MISSING" and may_miss_row(t, intent, line))
            )
            t.check("Y1 E2", "a rejection has a true cause", has_cause, line, wid, line["reply"])
        elif len(kept) < len(t.places.get(wid, [])):
            rule = "a transaction that a disaster took back is applied anew when it is pushed again"
            t.check("Y1 R6 R7", rule, kept, line, wid)
        elif t.is_followed(line, slack(t)):
            rule = "a transaction that a push reports as applied is in a record"
            t.check("Y1", rule, kept, line, wid)


def may_miss_row(t: Truth, intent: Json, reply: Json) -> bool:
    """Whether a row that it updates was absent at some moment between its making and its reply."""
    past, floor = t.pasts[intent["db"]], t.floors[intent["db"]].before(intent["t0"])
    updates = [op for op in intent["ops"] if op[0] == "set"]
    if not (last := past.lsn_at(["time", reply["t1"] + slack(t)])):
        return bool(updates)
    states = [it.state for it in past.known if it.state and floor <= it.lsn <= last]
    return any(key not in it.tables.get(tid, {}) for it in states for _, tid, key, _ in updates)


def applied(t: Truth) -> None:
    placed: dict[str, dict[int, int]] = defaultdict(dict)  # each writer's LSNs, by `seq`
    for wid in t.places:
        if "writer" not in (intent := t.intents.get(wid, {})) or not (kept := t.kept_places(wid)):
            continue
        past, lsn = t.pasts[kept[0][0]], kept[0][1]
        record = past.records[lsn]
        placed[intent["writer"]][intent["seq"]] = lsn
        if state := past.state(past.before(lsn)):
            for earlier in record.wids[: record.wids.index(wid)]:
                state = t.model.write(state, t.intents[earlier]["ops"])
            updates = [op for op in intent["ops"] if op[0] == "set"]
            has_rows = all(key in state.tables.get(tid, {}) for _, tid, key, _ in updates)
            t.check("Y1", "an applied update had a row to change", has_rows, intent)
    for intent in t.of("intent"):
        if lsn := (lsns := placed[intent.get("writer", "")]).get(intent.get("seq", 0), 0):
            is_next = all(it <= lsn for seq, it in lsns.items() if seq < intent["seq"])
            t.check("Y1", "a writer's transactions are applied in their order", is_next, intent)
    for line in t.ok("pull"):
        lsns = {} if line["lsn"] in t.pasts[line["db"]].lost else placed[line["writer"]]
        wrong = [seq for seq, lsn in lsns.items() if (seq <= line["mark"]) != (lsn <= line["lsn"])]
        t.check(
            "Y2", "a pull's mark covers just the transactions in its rows", not wrong, line, wrong
        )
        t.check("Y2", "a pull deletes each row that it replaces", not line["clashes"], line)


def pulls_across_reseeds(t: Truth) -> Iterator[tuple[Json, int]]:
    """Each comes with the LSN of its cursor."""
    reseeds = {
        db: [lsn for lsn, it in past.records.items() if it.cause == "reseed"]
        for db, past in t.pasts.items()
    }
    cursors: dict[str, int] = {}
    for line in t.ok("pull"):
        cursor = cursors.get(line["writer"], NEVER)
        if any(cursor < it <= line["lsn"] for it in reseeds.get(line["db"], [])):
            yield line, cursor
        cursors[line["writer"]] = line["lsn"]


def crossings(t: Truth) -> None:
    for line, cursor in pulls_across_reseeds(t):
        rule = "a pull across a reseed or a recovery is a snapshot"
        t.check("Y2 R6 R7", rule, line["is_snapshot"], line, cursor)


JUDGES = [pushes, applied, crossings]
