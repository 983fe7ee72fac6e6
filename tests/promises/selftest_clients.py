"""Falsifications of what real clients, ledgers and lasting phones saw."""

from __future__ import annotations

from collections.abc import Iterator

import judge_clients as clients
import judge_homes as homes
import judge_ledgers as ledgers
import judge_sync as sync
from falsify import Change, Falsification, Pick, fail, put
from harness import Json
from truth import Truth
from world import NO_REPLY, is_ok

SHIFT = 20_000_000  # microseconds, in which a database is likely to be written


def shift(micros: int) -> Change:
    return lambda it: it.update(t0=it["t0"] + micros, t1=it["t1"] + micros)


def of_the_app(t: Truth) -> Iterator[Falsification]:
    def is_judged(line: Json) -> bool:
        return "via" in line and is_ok(line) and t.pasts[line["db"]].is_final

    def is_applied(line: Json) -> bool:
        return is_judged(line) and line["wid"] in t.places

    def has_marks(line: Json) -> bool:
        return is_judged(line) and len(line["tables"]["marks"]) > 1

    last_writes = {it["db"]: it for it in t.ok("write") if is_applied(it)}
    for rule, op in (("a read through the package", "read"), ("a replica's sync", "replica")):
        for change in (put("tables", "marks", 1, 1, -1), shift(SHIFT), shift(-SHIFT)):
            yield rule, clients.order, op, has_marks, change
    yield "a real client's write", clients.order, "write", is_applied, shift(SHIFT)
    yield (
        "a real client's write",
        clients.order,
        "write",
        lambda it: is_judged(it) and it is last_writes.get(it["db"]),
        put("wid", next(wid for wid, it in t.intents.items() if is_unused(t, wid, it))),
    )
    yield "no refused or", homes.writes, "write", is_applied, fail("UNAVAILABLE")
    yield (
        "no refused or",
        homes.writes,
        "write",
        is_applied,
        lambda it: it.update(status=400, code="OUTCOME_UNKNOWN", sent_no_commit=True),
    )
    yield "no position is below what", clients.order, "pull", is_ok, put("lsn", 0)
    yield (
        "a replica fails only",
        clients.replicas,
        "replica",
        is_ok,
        lambda it: it.update(status=NO_REPLY, message="database disk image is malformed"),
    )
    yield "each phone and replica", clients.replicas, "caught-up", bool, put("is_done", False)


def is_unused(t: Truth, wid: int, intent: Json) -> bool:
    return wid not in t.places and not intent["doomed"] or intent is t.by_op["intent"][-1]


def of_lasting_phones(t: Truth) -> Iterator[Falsification]:
    again = {
        (db, lsn)
        for wid, places in t.places.items()
        for db, lsn in t.kept_places(wid) or []
        if len(places) > 1
    }

    def applies_again(line: Json) -> bool:
        place = line["db"], line["event"]["lsn"]
        return place in again and t.pasts[line["db"]].records[place[1]].line is line

    def crosses(line: Json) -> bool:
        return any(it is line for it in crossing)

    crossing = [line for line, _ in sync.pulls_across_reseeds(t)]
    yield "a pull across", sync.crossings, "pull", crosses, put("is_snapshot", False)
    lose = put("event", "changes", [])
    yield "a transaction that a disaster", sync.pushes, "event", applies_again, lose


def of_ledgers(t: Truth) -> Iterator[Falsification]:
    def is_sure(line: Json) -> bool:
        return "code" not in line and "doom" not in line and not homes.may_be_lost(t, line)

    def is_write(line: Json) -> bool:
        return is_sure(line) and "entries" in line and line["way"] != "script"

    def is_read(line: Json) -> bool:
        return is_sure(line) and "limit" in line and bool(line["answers"][0]["rows"])

    def is_plain(line: Json) -> bool:
        return is_sure(line) and line["way"] != "transaction"

    def doomed(code: str) -> Pick:
        return lambda it: it.get("code") == it.get("doom") == code

    def repeat_last(home: Json) -> None:
        home["rows"].append([len(home["rows"]) + 1, *home["rows"][-1][1:]])

    def fail_in_calm(line: Json) -> None:
        line.update(t0=0, t1=1, code="UNAVAILABLE")

    judged: list[tuple[str, str, Pick, Change]] = [
        ("a ledger can be read", "ledger", is_ok, fail("UNAVAILABLE")),
        ("a ledger has no entry twice", "ledger", lambda it: it["rows"], repeat_last),
        ("a ledger has no entry twice", "ledger-call", is_write, put("ledger", "another")),
        ("the lake has each entry", "ledger-lake", is_ok, put("reply", "rows", lambda it: it[1:])),
        ("a refused or rolled-back call", "ledger-call", is_write, fail("UNAVAILABLE")),
        ("a refused or rolled-back call", "ledger-call", is_write, put("doom", "ROLLBACK")),
        ("a call's entries", "ledger-call", is_write, put("entries", 0, 1, "i0")),
        ("a call's entries", "ledger-call", is_write, put("entries", lambda it: [*it, [0, "i0"]])),
        ("a call that succeeded", "ledger-call", is_write, put("entries", [[0, "i0"]])),
        ("a call's answer", "ledger-call", is_write, put("answers", 0, "rows", 0, 0, 0)),
        ("a call's answer", "ledger-call", is_read, put("answers", 0, "rows", 0, 2, "i0")),
        ("a call's answer", "ledger-call", is_read, put("answers", 0, "columns", 2, "other")),
        ("a call misses no", "ledger-call", is_read, shift(SHIFT)),
        ("a call misses no", "ledger-call", is_write, shift(SHIFT)),
        ("a call follows no", "ledger-call", is_read, shift(-SHIFT)),
    ]
    yield from ((rule, ledgers.ledgers, op, pick, change) for rule, op, pick, change in judged)
    yield "each read of a surge", ledgers.surges, "surge", bool, put("wrong", 1)
    judged = [
        ("a call with another's", "ledger-call", doomed("FORBIDDEN"), lambda it: it.pop("code")),
        ("a call to a ledger gets", "ledger-call", is_plain, fail("CONFLICT")),
        ("the package fails", "ledger-call", is_plain, fail_in_calm),
        ("each call through", "ledgers-stopped", bool, put("hangs", True)),
        ("no client's process", "ledgers-stopped", bool, put("op", "client-crash")),
    ]
    yield from ((rule, ledgers.failures, op, pick, change) for rule, op, pick, change in judged)
