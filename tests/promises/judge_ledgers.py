"""Judges the calls to the ledgers. An entry's number is its write's place in the one true order."""

from __future__ import annotations

from collections import Counter, defaultdict
from itertools import accumulate

from harness import Json
from judge_homes import may_be_lost
from truth import Floor, Truth
from world import is_ok, is_unknown

PASSING = ("UNAVAILABLE", "NOT_YET", "BUFFER_FULL", "OUTCOME_UNKNOWN")
AFTERMATH = 30_000_000  # microseconds after a fault in which a call may still fail


def ledgers(t: Truth) -> None:
    calls = defaultdict(list)
    for line in t.of("ledger-call"):
        calls[line["ledger"]].append(line)
    homes = {it["ledger"]: it for it in t.of("ledger")}
    for name, home in homes.items():
        if t.check("R1", "a ledger can be read in the end", is_ok(home), home):
            entries(t, home, calls[name])
            answers(t, home["rows"], calls[name])
    for line in t.of("ledger-lake"):
        got = sorted(line["reply"]["rows"]) if is_ok(line) else [[0, line.get("message")]]
        right = [it[:2] for it in homes[line["ledger"]]["rows"]]
        rule = "the lake has each entry of a ledger once"
        t.same("P1 P2", rule, dict(enumerate(got)), dict(enumerate(right)), line)


def surges(t: Truth) -> None:
    for line in t.of("surge"):
        t.check("P3", "each read of a surge gets its own answer", not line.get("wrong"), line)


def entries(t: Truth, home: Json, calls: list[Json]) -> None:
    rows = home["rows"]
    sent = {w for it in calls for w, _ in it.get("entries", [])}
    places = {w: n for n, w, _ in rows}
    odd = [w for w, count in Counter(it[1] for it in rows).items() if count > 1 or w not in sent]
    is_dense = [it[0] for it in rows] == list(range(1, len(rows) + 1))
    rule = "a ledger has no entry twice, and none of another's"
    t.check("P2 K1", rule, is_dense and not odd, home, odd[:5])
    for line in (it for it in calls if "entries" in it):
        found = [places[w] for w, _ in line["entries"] if w in places]
        if "doom" in line or "code" in line and not is_unknown(line):
            t.check("P2 E1 T1", "a refused or rolled-back call leaves no entry", not found, line)
        elif found:
            got = [it[1:] for it in rows[found[0] - 1 :][: len(line["entries"])]]
            rule = "a call's entries are all there, side by side, with their values"
            t.check("P2 P6 T1", rule, got == line["entries"], line, got)
        if "doom" not in line and "code" not in line and not may_be_lost(t, line):
            t.check("P1", "a call that succeeded has left its entries", found, line)


def answers(t: Truth, rows: list[list[int]], calls: list[Json]) -> None:
    """The calls are linearizable if each saw a prefix of the entries, and none saw one too soon or
    missed one that any call had seen before it began."""
    places = {w: n for n, w, _ in rows}
    began = {w: it["t0"] for it in calls for w, _ in it.get("entries", [])}
    all_sent = [0, *accumulate((began.get(it[1], 0) for it in rows), max)]
    spans = []  # a call, and the ledger's length just before and just after it
    for line in calls:
        if "code" in line or "doom" in line or may_be_lost(t, line):
            continue
        got = [it["rows"] for it in line["answers"]]
        if "entries" not in line:
            start = end = got[0][0][0] if got and got[0] else 0
            right = [rows[max(end - line["limit"], 0) : end][::-1]]
            right *= 1 if line["way"] == "execute" else 2
        elif end := places.get(line["entries"][-1][0], 0):
            start = end - len(line["entries"])
            right = [[it] for it in rows[start:end] if line["way"] != "script"]
        else:
            continue
        is_named = all(it["columns"] == line["columns"] for it in line["answers"])
        rule = "a call's answer has its ledger's entries, under its own columns"
        if t.check("P3 P6", rule, got == right and is_named, line, got[:2], right[:2]):
            spans.append((line, start, end))
    seen = Floor([(line["t1"], end) for line, _, end in spans])
    for line, start, end in spans:
        floor = seen.before(line["t0"])
        rule = "a call misses no entry that was seen before it began"
        t.check("P3", rule, start >= floor, line, start, floor)
        rule = "a call follows no entry that was sent after it ended"
        t.check("P3", rule, all_sent[end] <= line["t1"], line, end)


def failures(t: Truth) -> None:
    faults = t.of("fault", "disaster")
    is_tight = t.options["buffer"] != "1GiB"
    for line in t.of("ledger-call"):
        code, doom = line.get("code"), line.get("doom", "ROLLBACK")
        if doom != "ROLLBACK":
            t.check("E1 A8", "a call with another's token or a bad row is refused", code, line)
        if not code or code == doom:
            continue
        is_lost_transaction = code == "CONFLICT" and line["way"] == "transaction"
        rule = "a call to a ledger gets only the errors that the manual lists"
        t.check("E2", rule, code in PASSING or is_lost_transaction, line)
    for line in t.of("ledger-call"):
        if line["way"] != "transaction" and "doom" not in line and not is_tight:
            has_failed = "code" in line and not any(
                it["t0"] < line["t1"] and line["t0"] < it["t1"] + AFTERMATH for it in faults
            )
            t.check("E2 M1", "the package fails a call only beside a fault", not has_failed, line)
    calls = [it for it in t.of("read", "write", "permit") if "way" in it]
    for line in t.of("ledgers-stopped", "surge") + calls:
        t.check("R1", "each call through the package ends", not line.get("hangs"), line)
    for line in t.of("client-crash") or t.of("ledgers-stopped"):
        t.check("R1", "no client's process crashes", line["op"] != "client-crash", line)


JUDGES = [ledgers, surges, failures]
