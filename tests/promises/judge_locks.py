"""Judges the writes to the app that is locked and unlocked."""

from __future__ import annotations

from harness import Json
from judge_homes import may_be_lost
from judge_ledgers import PASSING
from truth import NEVER, Truth
from world import is_ok, is_unknown


def sure_spans(t: Truth, is_locked: bool) -> list[tuple[int, int]]:
    """When the app was certainly locked, or certainly open.

    A span starts when a call has returned, and ends when the opposite one is first sent.
    """
    spans, since = [], NEVER if is_locked else 0
    for line in t.of("lock"):
        asked = line["body"].get("locked")
        if asked == is_locked and is_ok(line):
            since = min(since, line["t1"])
        elif asked == (not is_locked):
            spans.append((since, line["t0"]))
            since = NEVER
    return [*spans, (since, NEVER)]


def is_within(spans: list[tuple[int, int]], start: int, end: int) -> bool:
    return any(since < start and end < until for since, until in spans)


def must_be_refused(t: Truth, locked: list[tuple[int, int]], line: Json) -> bool:
    """A transaction that began before the lock counts too, if its `COMMIT` was sent after."""
    is_late = is_within(locked, line.get("committing") or line["t0"], line["t1"])
    return line["breaks"] and is_late and not may_be_lost(t, line)


def replies(t: Truth) -> None:
    locked, unlocked = sure_spans(t, True), sure_spans(t, False)
    for line in t.of("permit"):
        if must_be_refused(t, locked, line):
            t.check("P7", "a write that breaks a locked schema is refused", not is_ok(line), line)
        if (code := line.get("code")) == "SCHEMA_LOCKED":
            was_open = is_within(unlocked, line["t0"], line["t1"]) and not may_be_lost(t, line)
            rule = "a lock refuses only a write that breaks it, while it may be in force"
            t.check("P7 E2", rule, line["breaks"] and not was_open, line)
        elif code:
            is_lost_transaction = code == "CONFLICT" and line.get("way") == "transaction"
            rule = "a write beside a lock gets only the errors that the manual lists"
            t.check("E2", rule, code in PASSING or is_lost_transaction, line)


def rows(t: Truth) -> None:
    found = {}
    for home in t.of("permits"):
        if t.check("R1", "a locked app's database can be read in the end", is_ok(home), home):
            found[home["name"]] = [set(it) for it in home["rows"]]
    for line in (it for it in t.of("permit") if it["name"] in found):
        first, last = (line["wid"] in it for it in found[line["name"]])
        is_sure = not (is_unknown(line) or is_ok(line) and may_be_lost(t, line))
        rule = "a write beside a lock is applied wholly, or not at all if it is refused"
        t.check("P1 P2 P7", rule, first == last and (not is_sure or first == is_ok(line)), line)


JUDGES = [replies, rows]
