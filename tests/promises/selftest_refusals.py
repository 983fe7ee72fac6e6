"""Falsifications that add a refusal with a false cause, or hide an effect behind a refusal."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator

import judge_homes as homes
import judge_refusals as refusals
import judge_rules as rules
from falsify import Change, Falsification, fail, put, succeed
from harness import Json
from operators import named_in
from truth import Truth
from world import is_ok


def of_pushes(t: Truth) -> Iterator[Falsification]:
    sent = Counter(wid for it in t.of("push") for wid in it["wids"])

    def is_only_push(line: Json) -> bool:
        return any(sent[wid] == 1 and wid in t.places for wid in line["wids"])

    for code in ("CONFLICT", "NOT_FOUND", "BAD_REQUEST"):
        yield "no refused or", homes.writes, "push", is_only_push, fail(code)


def of_held_back_feeds(t: Truth) -> Iterator[Falsification]:
    def default_of(line: Json) -> tuple[str, str, int] | None:
        plan = t.model.plans[line["stamp"]]
        found = (
            (table["name"], name, plan["added"][cid])
            for table in plan["tables"].values()
            for cid, name in table["columns"].items()
            if cid in plan["added"]
        )
        return next(found, None)

    def refuse(column: str = "", is_early: bool = False, reads_it: bool = True) -> Change:
        """But for its arguments, this is a refusal that the manual allows."""

        def change(line: Json) -> None:
            table, name, version = default_of(line) or ("", "", 0)
            since = f"FROM history.{table if reads_it else 'marks'} WHERE _time > 0"
            line.update(status=410, code="PAST_RETENTION", sql=f"SELECT *, _seq, _db_id {since}")
            line["at"] = ["time", 0 if is_early else t.by_op["write"][0]["t1"]]
            line["message"] = (
                f"a database that has yet to take version {version} shows a value in the column"
                f" {column or name} of {table}, and no change after that time or LSN says so"
            )

        return change

    for change in (refuse(column="w"), refuse(is_early=True), refuse(reads_it=False)):
        yield "a feed is held back", refusals.held_back, "again", default_of, change


def of_releases(t: Truth) -> Iterator[Falsification]:
    def asks(line: Json) -> set[str]:
        return named_in(line, "--abandon-writes")

    def ignore_names(line: Json) -> None:
        line["body"]["abandon_writes"] = sorted(asks(line))

    def accept_other_names(line: Json) -> None:
        line["body"]["abandon_writes"] = ["marks.w"]
        succeed(line)

    def ask_for_other(line: Json) -> None:
        line.update(status=400, code="BAD_REQUEST", message="publish with --abandon-writes marks.w")

    for op in ("publish", "steer"):
        yield "a release is asked to", refusals.releases, op, asks, ignore_names
        yield "a release is asked to", refusals.releases, op, asks, put("moves", [])
        yield "a release is asked to", refusals.releases, op, asks, ask_for_other
        yield "a release that would harm", refusals.releases, op, asks, accept_other_names


def of_listeners(t: Truth) -> Iterator[Falsification]:
    def is_plainly_reused(line: Json) -> bool:
        holders = [line["db"], *t.namesakes.get(line["db"], [])]
        is_fork = any(it["reply"]["id"] in holders for it in t.ok("fork"))
        is_erased = any(it["db"] in holders for it in t.of("erase"))
        return is_ok(line) and not (is_fork or is_erased or t.options["retention"] or disasters)

    def refuse_one(line: Json) -> None:
        line.update(at=["record", 1], code="PAST_RETENTION", message="")

    def start_at(lsn: int) -> Change:
        return lambda it: it["event"].update(cursor=str(lsn), id=str(lsn))

    disasters = t.of("disaster")
    yield "only an expired", rules.errors, "listen", is_plainly_reused, refuse_one
    yield "a listener first gets", homes.starts, "start", bool, put("name", "")
    yield "a listener first gets", homes.starts, "start", bool, put("after", 1)
    yield "a listener first gets", homes.starts, "start", bool, put("event", "id", "0")
    yield "a stream with no cursor", homes.starts, "start", bool, start_at(1)
    yield "a stream with no cursor", homes.starts, "start", bool, start_at(1 << 61)
