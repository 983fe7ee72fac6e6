"""Those who follow the app's stream, also past the releases that end it.

A release that events can't express ends every stream just before the snapshot that has it. That
snapshot is a *gap*: no stream delivers its records. So the consumer that meets a gap finds out
which snapshot it is, and `survey_gaps` reads the past to learn what that snapshot holds.
"""

from __future__ import annotations

import time
from contextlib import closing

import users
from analysts import query, stamp
from harness import Json
from model import APP
from world import MAY_PASS, Client, is_ok, micros

EVENTS = ("", "snapshot")  # the names of a transaction and of a snapshot's end


def last_whole(cursor: str) -> int:
    """The last snapshot that a consumer at this cursor has had all of."""
    return int(cursor.split("-")[0]) - ("-" in cursor)


def blames_release(line: Json) -> bool:
    return line.get("code") == "PAST_RETENTION" and "a release has" in line["message"]


def follow(c: Client, hops: bool) -> None:
    """Follows the app's stream. One that hops leaves in mid-snapshot, and may stay away a while."""
    world, cursor, who = c.world, str(c.world.snapshots[0]), c.id
    world.note("loaded", who=who, snapshot=int(cursor))
    while not world.end.is_set():
        line: Json = {"who": who}
        left = c.random.choice([1, 10, 100, 1000, 5000]) if hops else 10**9
        with closing(c.events(f"/v1/apps/{APP}/changes?after={cursor}", "", line)) as events:
            for name, event in events:
                if name in EVENTS:
                    world.note("app-event", line, t1=micros(), event=event)
                    cursor, left = event["cursor"], left - (not world.stop.is_set())
                    if "db" not in event and event["snapshot"] >= (world.final_snapshot or 1e18):
                        world.note("followed", who=who, reached=True)
                        return
                    if hops and event.get("cause") == "upgrade" and c.random.random() < 0.1:
                        break
                if left <= 0 or world.end.is_set():
                    break
        line = world.note("app-listen", line, at=["snapshot", last_whole(cursor)])
        if line.get("code") == "PAST_RETENTION":
            gap = find_gap(c, line)
            stamp(c, None)
            cursor, who = str(gap if gap and not hops else max(world.snapshots)), next(world.ids)
            world.note("loaded", who=who, snapshot=int(cursor))
        world.stop.wait(c.random.choice([0] * 12 + [2, 10]) * hops)
        time.sleep(0.1)
    world.note("followed", who=who, reached=False)


def read_stretch(c: Client, after: int, until: int) -> Json:
    """Reads the stream between two snapshots, and returns the line of its end."""
    world, who, cursor = c.world, next(c.world.ids), str(after)
    world.note("loaded", who=who, snapshot=after)
    line: Json = {"who": who, "until": until, "reached": False}
    for name, event in c.events(f"/v1/apps/{APP}/changes?after={after}&until={until}", "", line):
        if name in EVENTS:
            world.note("app-event", line, t1=micros(), event=event)
            cursor, line["reached"] = event["cursor"], bool(event.get("last"))
        elif world.end.is_set():
            break
    return world.note("app-listen", line, at=["snapshot", last_whole(cursor)])


def replay(c: Client, after: int = 0, until: int = 0) -> bool:
    """Reads a stretch of the app's stream again, after compaction has been at it."""
    if not until:
        start = c.random.randrange(len(c.world.snapshots))
        stretch = c.world.snapshots[start : start + c.random.choice([2, 5, 20])]
        after, until = min(stretch), max(stretch)
    while not (line := read_stretch(c, after, until))["reached"]:
        if not (gap := find_gap(c, line)) or gap > until:
            return False
        after = gap
    return True


def find_gap(c: Client, refusal: Json) -> int | None:
    """Finds the first snapshot that a refused consumer can't reach, and notes its versions."""
    world, after = c.world, refusal["at"][1]
    if not blames_release(refusal):
        return None
    for searched_from, gap in list(world.gaps):
        if searched_from <= after < gap:
            return gap
    newest = c.repeat(lambda: stamp(c, None))
    reached, gap = after, newest.get("snapshot") or after
    probe = after + 1
    while reached + 1 < gap:
        line = c.repeat(lambda: read_stretch(c, after, probe), has_ended)
        if not (line["reached"] or blames_release(line)):
            world.note("no-gap", after=after, cause=line.get("code"))
            return None
        reached, gap = (probe, gap) if line["reached"] else (reached, probe)
        probe = (reached + gap) // 2
    old, new = (c.repeat(lambda: stamp(c, ["snapshot", it])) for it in (gap - 1, gap))
    sql = f"SELECT _db_id, _lsn, _time FROM history._deleted_databases WHERE _snapshot = {gap}"
    deleted = c.repeat(lambda: query(c, sql, ["snapshot", gap]))
    if failed := next((it for it in (old, new, deleted) if not is_ok(it)), None):
        world.note("no-gap", after=after, cause=failed.get("code"))
        return None
    world.note("gap", snapshot=gap, stamps=[old["stamp"], new["stamp"]], deleted=deleted["rows"])
    world.gaps.append((after, gap))
    return int(gap)


def has_ended(line: Json) -> bool:
    """Whether a stretch was read to its end, or was refused for good."""
    return line["reached"] or line.get("code", "UNAVAILABLE") not in ("UNAVAILABLE", "NOT_YET")


def survey_gaps(c: Client) -> None:
    """Reads each database just before and at each gap. The replies name its records."""
    for _, gap in list(c.world.gaps):
        for db in list(c.world.databases):
            for snapshot in {gap - 1, gap} - db.surveyed:
                if users.read(c, db, None, ["snapshot", snapshot])["status"] not in MAY_PASS:
                    db.surveyed.add(snapshot)
