"""Judges what phones are told of their pushes. `judge_homes` judges the rows and the records."""

from __future__ import annotations

from collections import defaultdict

from harness import Json
from judge_homes import may_be_lost, slack
from judge_rules import retirements
from truth import Truth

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
        intent, (outcome, line) = t.intents[wid], told[0]
        past = t.pasts[line["db"]]
        if any(may_be_lost(t, it) for _, it in told):
            continue
        for again, repeat in told[1:]:
            t.check("Y1", "a repeated push gets its first outcome", again == outcome, repeat, wid)
        if outcome != APPLIED:
            t.check("Y1", "a rejected transaction is never applied", wid not in t.places, line, wid)
            has_cause = (
                outcome == intent["doomed"]
                or (outcome == "SCHEMA_CHANGED" and retired[intent["version"]][0] < line["t1"])
                or (outcome == "ROW_MISSING" and may_miss_row(t, intent, line))
            )
            t.check("Y1 E2", "a rejection has a true cause", has_cause, line, wid, line["reply"])
        elif past.is_final or (past.known and past.known[-1].time > line["t1"] + slack(t)):
            rule = "a transaction that a push reports as applied is in a record"
            t.check("Y1", rule, wid in t.places, line, wid)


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
    for wid, [(db, lsn), *_] in t.places.items():
        past, intent = t.pasts[db], t.intents.get(wid, {})
        record = past.records[lsn]
        if "writer" not in intent or t.disaster_at(record.time) in ("write-off", "put-back"):
            continue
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
        lsns = placed[line["writer"]]
        wrong = [seq for seq, lsn in lsns.items() if (seq <= line["mark"]) != (lsn <= line["lsn"])]
        t.check(
            "Y2", "a pull's mark covers just the transactions in its rows", not wrong, line, wrong
        )
        t.check("Y2", "a pull deletes each row that it replaces", not line["clashes"], line)


JUDGES = [pushes, applied]
