"""Falsifications of the writes to the app that is locked and unlocked."""

from __future__ import annotations

from collections.abc import Iterator

import judge_locks as locks
from falsify import Falsification, fail, put, succeed
from harness import Json
from judge_homes import may_be_lost
from truth import Truth
from world import is_ok


def of_locks(t: Truth) -> Iterator[Falsification]:
    locked, unlocked = locks.sure_spans(t, True), locks.sure_spans(t, False)

    def is_refused(line: Json) -> bool:
        return line.get("code") == "SCHEMA_LOCKED" and locks.must_be_refused(t, locked, line)

    def is_applied(line: Json) -> bool:
        return is_ok(line) and not may_be_lost(t, line)

    def breaks_while_open(line: Json) -> bool:
        is_open = locks.is_within(unlocked, line["t0"], line["t1"])
        return is_applied(line) and line["breaks"] and is_open

    def has_rows(home: Json) -> bool:
        return is_ok(home) and bool(home["rows"][1])

    refuse, whole = fail("SCHEMA_LOCKED"), "a write beside a lock is applied"
    yield "a write that breaks a locked", locks.replies, "permit", is_refused, succeed
    yield "a lock refuses only", locks.replies, "permit", is_refused, put("breaks", False)
    yield "a lock refuses only", locks.replies, "permit", breaks_while_open, refuse
    yield "a write beside a lock gets", locks.replies, "permit", is_ok, fail("BAD_REQUEST")
    yield "a locked app's database", locks.rows, "permits", is_ok, fail("UNAVAILABLE")
    yield whole, locks.rows, "permit", is_applied, refuse
    yield whole, locks.rows, "permit", is_refused, succeed
    yield whole, locks.rows, "permits", has_rows, put("rows", 1, lambda it: it[1:])
