"""Random releases copy, convert, split and merge data, while the clients of every live version write.

After the last retirement, each acknowledged write must be in the database and in the lake, unless a
release abandoned it. A release that has triggers both ways for every write must never be refused. One
whose triggers go only from old to new is published with `--abandon-writes`, and must still pass every
write on.

`--seeds FIRST COUNT` picks other seeds. Each of two planted bugs must then make the check fail.
"""

from __future__ import annotations

import os
import random
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace

from harness import Cluster, Failure, Rows, cluster, finish

FIELDS = ("price", "hours")
# A job has an even id, and a lead an odd one, so they can share a table.
KINDS = (0, 1)
Values = dict[str, int | None]


@dataclass(frozen=True)
class Holder:
    """Where a field is kept: in one column as a multiple, or in two as hundreds and the rest."""

    columns: tuple[str, ...]
    scale: int = 1

    def encode(self, value: str) -> list[str]:
        if len(self.columns) == 1:
            return [f"({value}) * {self.scale}"]
        return [f"({value}) / 100", f"({value}) % 100"]

    def decode(self, row: str = "") -> str:
        first, *rest = (row + it for it in self.columns)
        return f"{first} * 100 + {rest[0]}" if rest else f"{first} / {self.scale}"

    def assign(self, value: str) -> str:
        return ", ".join(
            f"{c} = {v}" for c, v in zip(self.columns, self.encode(value), strict=True)
        )


@dataclass(frozen=True)
class Table:
    name: str
    holders: tuple[Holder, ...]

    def columns(self) -> list[str]:
        return [it for holder in self.holders for it in holder.columns]

    def create(self) -> str:
        """The spare column keeps a copy from counting as a rename."""
        columns = "".join(f"{it} INT, " for it in self.columns())
        return f"CREATE TABLE {self.name}(id INTEGER PRIMARY KEY, {columns}spare_{self.name} DEFAULT '{self.name}');"

    def insert(self, key: str, values: list[str]) -> str:
        encoded = [it for h, v in zip(self.holders, values, strict=True) for it in h.encode(v)]
        return f"INSERT INTO {self.name}(id, {', '.join(self.columns())}) SELECT {key}, {', '.join(encoded)}"


@dataclass
class Move:
    copy: str
    # Statements that copy only the rows which the copy lacks, and all of them.
    missing: str
    again: str
    # Each trigger's head and body.
    triggers: list[tuple[str, str]]
    drop: str
    tables: dict[int, Table]
    # The kinds of row that it moves, and the one field if it isn't all of them.
    kinds: list[int]
    only: str | None = None
    # Triggers that do the same in both directions, if it has such.
    both_ways: list[tuple[str, str]] = field(default_factory=list)


@dataclass
class Client:
    version: int
    tables: dict[int, Table]
    abandoned: set[tuple[int, str | None]] = field(default_factory=set)


class Story:
    def __init__(self, c: Cluster, seed: int) -> None:
        self.c, self.r, self.app = c, random.Random(seed), f"seed{seed}"
        self.names, self.newest = 0, 0
        self.rows: dict[int, Values] = {}
        self.counts = Counter[str]()
        self.log: list[str] = []
        self.tables = {kind: self.table() for kind in KINDS}
        self.live: list[Client] = []
        self.publish("".join(it.create() for it in self.tables.values()), self.tables)
        c.create(self.app, self.app)

    def number(self) -> int:
        self.names += 1
        return self.names

    def holder(self) -> Holder:
        columns = tuple(f"c{self.number()}" for _ in range(self.r.choice([1, 1, 2])))
        return Holder(columns, self.r.choice([1, 10, 100]))

    def table(self) -> Table:
        return Table(f"t{self.number()}", tuple(self.holder() for _ in FIELDS))

    def move_column(self, old: Table, kinds: list[int]) -> Move:
        """Converts a column, splits it in two, or merges two."""
        at = self.r.randrange(len(FIELDS))
        was, now, name = old.holders[at], self.holder(), old.name
        new = replace(old, holders=tuple(now if it is was else it for it in old.holders))
        self.counts[f"{len(was.columns)} columns to {len(now.columns)}"] += 1
        copy = "".join(f"ALTER TABLE {name} ADD {it} INT;" for it in now.columns)
        body = f"UPDATE {name} SET {now.assign(was.decode('new.'))} WHERE id = new.id"
        heads = [
            f"INSERT ON {name} WHEN new.{was.columns[0]} NOTNULL",
            f"UPDATE OF {', '.join(was.columns)} ON {name}",
        ]
        fill = f"UPDATE {name} SET {now.assign(was.decode())}"
        both_ways = []
        for one, other in (was, now), (now, was):
            passing = f"UPDATE {name} SET {other.assign(one.decode('new.'))} WHERE id = new.id"
            differs = f"({one.decode('new.')}) IS NOT ({other.decode('new.')})"
            both_ways += [
                (f"INSERT ON {name} WHEN new.{one.columns[0]} NOTNULL", passing),
                (f"UPDATE OF {', '.join(one.columns)} ON {name} WHEN {differs}", passing),
            ]
        return Move(
            f"{copy} {fill};",
            f"{fill} WHERE {now.columns[0]} IS NULL;",
            f"{fill};",
            [(head, body) for head in heads],
            "".join(f"ALTER TABLE {name} DROP {it};" for it in was.columns),
            self.tables | dict.fromkeys(kinds, new),
            kinds,
            FIELDS[at],
            both_ways,
        )

    def move_table(self, old: Table, kinds: list[int]) -> Move:
        """Copies a table, splits it by the kind of row, or merges it into the other."""
        other = self.tables[1 - kinds[0]]
        if self.r.random() < 0.4:
            how, heirs = "copy", dict.fromkeys(kinds, self.table())
        elif other == old:
            how, heirs = "split", {kind: self.table() for kind in kinds}
        else:
            how, heirs = "merge", {kinds[0]: other}
        self.counts[how] += 1
        copy = "".join(dict.fromkeys(it.create() for it in heirs.values() if how != "merge"))
        inserts, deletes, fill = [], [], ""
        for kind, heir in heirs.items():
            fill += heir.insert("id", [it.decode() for it in old.holders])
            fill += f" FROM {old.name} WHERE id % 2 = {kind};"
            insert = heir.insert("new.id", [it.decode("new.") for it in old.holders])
            inserts.append(f"{insert} WHERE new.id % 2 = {kind}")
            deletes.append(f"DELETE FROM {heir.name} WHERE id = old.id AND id % 2 = {kind}")
        triggers = [
            (f"INSERT ON {old.name}", "; ".join(inserts)),
            (f"DELETE ON {old.name}", "; ".join(deletes)),
        ]
        for at, was in enumerate(old.holders):
            updates = (
                f"UPDATE {it.name} SET {it.holders[at].assign(was.decode('new.'))} "
                f"WHERE id = new.id AND id % 2 = {kind}"
                for kind, it in heirs.items()
            )
            triggers.append(
                (f"UPDATE OF {', '.join(was.columns)} ON {old.name}", "; ".join(updates))
            )
        # A table that was merged into has rows of its own, so it can't be emptied.
        emptying = "".join(f"DELETE FROM {it.name};" for it in heirs.values())
        missing, again = fill.replace("INSERT", "INSERT OR IGNORE"), emptying + fill
        return Move(
            copy + fill,
            missing,
            "" if how == "merge" else again,
            triggers,
            f"DROP TABLE {old.name};",
            self.tables | heirs,
            kinds,
        )

    def publish(self, sql: str, tables: dict[int, Table], how: str = "plainly") -> None:
        path, version = f"apps/{self.app}/versions/{self.newest + 1}", self.newest + 1
        self.log.append(f"version {version}, {how}: {sql}")
        if how == "abandoning":
            self.c.abandoning("PUT", path, {"sql": sql})
        else:
            self.c.manage(
                "PUT", path, {"sql": sql, "retire_before": version if how == "retiring" else None}
            )
        self.live = [*([] if how == "retiring" else self.live), Client(version, tables)]
        self.newest, self.tables = version, tables
        self.counts[how] += 1

    def release(self) -> None:
        old = self.tables[self.r.choice(KINDS)]
        kinds = [kind for kind in KINDS if self.tables[kind] == old]
        move = self.r.choice([self.move_column, self.move_table])(old, kinds)
        style = self.r.choice(["with triggers"] * 3 + ["lacking a trigger", "at once", "at once"])
        if style == "lacking a trigger" and not move.again:
            style = "at once"
        # Publishing tries such triggers, and would find a planted bug before the check of the rows could.
        goes_back = move.both_ways and self.names % 2 and "TIDEWATER_PLANT" not in os.environ
        if style == "with triggers" and goes_back:
            style, move.triggers = "both ways", move.both_ways
            self.counts[style] += 1
        last = move.copy + move.drop
        if style != "at once":
            if style == "lacking a trigger":
                move.triggers.pop(self.r.randrange(len(move.triggers)))
            triggers = {f"g{self.number()}": it for it in move.triggers}
            made = (
                f"CREATE TRIGGER {n} AFTER {head} BEGIN {body}; END;"
                for n, (head, body) in triggers.items()
            )
            self.publish(move.copy + "".join(made), self.tables)
            last = "".join(f"DROP TRIGGER {it};" for it in triggers) + move.drop
            self.write()
        if style == "lacking a trigger":
            self.retire_after_a_gap(move, last)
            return
        try:
            self.publish(last, move.tables)
        except Failure as failure:
            if style == "with triggers" and "pass those writes back" in failure.message:
                self.publish(last, move.tables, "abandoning")
                return
            if style != "at once" or "--abandon-writes" not in failure.message:
                raise
            self.publish(last, move.tables, self.r.choice(["abandoning", "abandoning", "retiring"]))
            for client in self.live[:-1]:
                client.abandoned |= {(kind, move.only) for kind in move.kinds}
        if style == "both ways":
            # While writes are passed back, no migration may merge rows into that table.
            self.write()
            self.publish("", self.tables, "retiring")

    def retire_after_a_gap(self, move: Move, drop: str) -> None:
        """Takes the first way that isn't refused. Only the last brings the missed writes along."""
        for second_copy in "", move.missing, move.again:
            try:
                self.publish(second_copy + drop, move.tables, "retiring")
            except Failure as failure:
                if second_copy == move.again or "Copy every row again" not in failure.message:
                    raise
            else:
                self.counts["copied again"] += second_copy == move.again
                return

    def write(self) -> None:
        for client in self.r.sample(self.live * 4, len(self.live) * 4):
            verb = self.r.choice(["insert", "insert", "update", "update", "update", "delete"])
            key = (
                self.number()
                if verb == "insert" or not self.rows
                else self.r.choice(list(self.rows))
            )
            table, values = client.tables[key % 2], {it: self.r.randrange(10**4) for it in FIELDS}
            at = self.r.randrange(len(FIELDS))
            sql = {
                "insert": table.insert(str(key), [str(it) for it in values.values()]),
                "update": f"UPDATE {table.name} SET {table.holders[at].assign(str(values[FIELDS[at]]))} WHERE id = {key}",
                "delete": f"DELETE FROM {table.name} WHERE id = {key}",
            }[verb]
            # A table that has been copied lacks the rows that newer clients have added.
            applied = self.c.rows(f"{self.app}/schema/{client.version}", f"{sql} RETURNING id")
            self.log.append(f"version {client.version} sent {sql}, for {applied}")
            if not applied or (key % 2, None) in client.abandoned:
                continue
            kept = {k: v for k, v in values.items() if (key % 2, k) not in client.abandoned}
            self.counts["older writes"] += client.tables != self.tables
            if verb == "insert":
                self.rows[key] = {it: kept.get(it) for it in FIELDS}
            elif verb == "delete":
                del self.rows[key]
            elif FIELDS[at] in kept:
                self.rows[key][FIELDS[at]] = kept[FIELDS[at]]

    def fault(self) -> str | None:
        self.write()
        for _ in range(6):
            self.release()
            self.write()
        self.publish("", self.tables, "retiring")
        expected = [[key, *self.rows[key].values()] for key in sorted(self.rows)]
        found: dict[str, Rows] = {"the database": [], "the lake": []}
        for table in set(self.tables.values()):
            select = (
                f"SELECT id, {', '.join(it.decode() for it in table.holders)} FROM {table.name}"
            )
            found["the database"] += self.c.rows(self.app, select)
            found["the lake"] += self.c.lake(self.app, select)
        for place, rows in found.items():
            if sorted(rows) != expected:
                missing, extra = (
                    [it for it in a if it not in b] for a, b in [(expected, rows), (rows, expected)]
                )
                return f"{self.app}: {place} lacks {missing}, and has {extra}"
        return None


def run(seeds: range) -> tuple[list[str], Counter[str]]:
    with cluster("--lakes", 1) as c, ThreadPoolExecutor(4) as pool:
        stories = [Story(c, seed) for seed in seeds]
        faults = list(pool.map(Story.fault, stories))
    for story, fault in zip(stories, faults, strict=True):
        if fault and "TIDEWATER_PLANT" not in os.environ:
            print(*story.log, sep="\n")
    return [it for it in faults if it], sum((it.counts for it in stories), Counter[str]())


first, count = map(int, sys.argv[2:4]) if "--seeds" in sys.argv else (0, 24)
faults, counts = run(range(first, first + count))
if faults:
    finish(False, "; ".join(faults))
kinds = [
    "copy",
    "split",
    "merge",
    "abandoning",
    "both ways",
    "copied again",
    "1 columns to 1",
    "1 columns to 2",
    "2 columns to 1",
]
assert all(counts[it] for it in kinds) and counts["older writes"] > 10 * count, counts
for bug in "let-writes-stray", "forget-former-triggers":
    os.environ["TIDEWATER_PLANT"] = bug
    if not run(range(4))[0]:
        finish(False, f"the planted bug {bug} was not caught")
finish(True, f"no write was stranded: {dict(counts)}")
