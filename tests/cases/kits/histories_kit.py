"""Random histories with triggers, cascades, reused keys and releases, and a model of their restores.

Each row has a `uid` that no other row ever gets, and each job has its customer's as `owner`. Tidewater
sees those as ordinary values, while the model knows by them which row is which.
"""

from __future__ import annotations

import random
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any

from harness import Cluster, Failure, Json
from schemas_kit import Workspace, rebuild


@dataclass(frozen=True)
class Row:
    """A customer's `price` is its total, and it has no `cust` or `owner`."""

    key: int | str
    title: str
    price: int
    cust: int | str | None
    owner: int | None


# By table and uid.
State = dict[str, dict[int, Row]]
SELECTS = {
    "customers": "SELECT uid, id, title, price, NULL, NULL FROM customers",
    "jobs": "SELECT uid, id, title, price, cust, owner FROM jobs",
}
KEYS = [("INTEGER", ""), ("TEXT", ""), ("TEXT", " WITHOUT ROWID")]
# What a trigger adds for a job, what it takes away, the columns that matter, and what must then be equal.
FOLLOWERS = {
    "total": (
        "UPDATE customers SET price = price + new.price WHERE uid = new.owner;",
        "UPDATE customers SET price = price - old.price WHERE uid = old.owner;",
        "price",
        "uid, price FROM customers",
        "uid, (SELECT coalesce(sum(price), 0) FROM jobs WHERE owner = c.uid) FROM customers c",
    ),
    "words": (
        "INSERT INTO words VALUES (new.uid, new.title);",
        "DELETE FROM words WHERE uid = old.uid;",
        "title",
        "uid, title FROM words('job')",
        "uid, title FROM jobs",
    ),
    "boxes": (
        "INSERT INTO boxes VALUES (new.uid, new.price, new.price);",
        "DELETE FROM boxes WHERE uid = old.uid;",
        "price",
        "uid, low FROM boxes",
        "uid, price FROM jobs",
    ),
}
INDEXES = """CREATE VIRTUAL TABLE words USING fts5(uid UNINDEXED, title);
CREATE VIRTUAL TABLE boxes USING rtree_i32(uid, low, high);"""
# Each release's SQL, and what it makes of a job.
RELEASES: dict[str, tuple[str, Callable[[Row], Row | None]]] = {
    "rebuild": ("", lambda job: job),
    "triple": ("UPDATE jobs SET price = price * 3;", lambda job: replace(job, price=job.price * 3)),
    "level": ("UPDATE jobs SET price = 7;", lambda job: replace(job, price=7)),
    "purge": ("DELETE FROM jobs WHERE price % 2;", lambda job: None if job.price % 2 else job),
}
WAYS = ["whole", "table", "tables", "deleted", "deleted", "undo"]


class Wrong(Exception):
    pass


def expect(holds: bool, what: str) -> None:
    if not holds:
        raise Wrong(what)


class History:
    def __init__(self, c: Cluster, seed: int) -> None:
        self.r = r = random.Random(seed)
        self.way = WAYS[seed % len(WAYS)]
        (kind, option), action = r.choice(KEYS), r.choice(["CASCADE", "CASCADE", "SET NULL"])
        self.is_numbered, self.uids = kind == "INTEGER", iter(range(1, 1000))
        shared = f"id {kind} NOT NULL PRIMARY KEY, uid INT, title TEXT, price INT"
        parent = f"REFERENCES customers ON UPDATE CASCADE ON DELETE {action}"
        self.jobs = f"({shared}, cust {kind} {parent}, owner INT){option}"
        self.followers = [name for name in FOLLOWERS if r.random() < 0.35]
        tables = f"CREATE TABLE customers({shared}){option}; CREATE TABLE jobs{self.jobs};"
        self.w = Workspace(c, tables + INDEXES + self.triggers(), f"seed-{seed}")
        self.log = [tables, str(self.followers)]
        self.releases: list[str] = []
        # What clients have done since the first release.
        self.repriced: set[int] = set()
        self.has_batches = False

    def triggers(self) -> str:
        return "".join(
            f"""CREATE TRIGGER {name}_i AFTER INSERT ON jobs BEGIN {add} END;
            CREATE TRIGGER {name}_d AFTER DELETE ON jobs BEGIN {remove} END;
            CREATE TRIGGER {name}_u AFTER UPDATE OF {column} ON jobs BEGIN {remove} {add} END;"""
            for name, (add, remove, column, *_) in FOLLOWERS.items()
            if name in self.followers
        )

    def state(self) -> State:
        rows = {table: self.w.rows(sql) for table, sql in SELECTS.items()}
        return {table: {uid: Row(*rest) for uid, *rest in rows[table]} for table in rows}

    def statement(self, kinds: str) -> str:
        """There are few keys, so they are often used again."""
        r, state, uid = self.r, self.state(), next(self.uids)
        kind = r.choice(kinds)
        table = "customers" if kind.isupper() else "jobs"
        keys = [n if self.is_numbered else f"k{n}" for n in range(1, 9)]
        free = repr(r.choice([it for it in keys if it not in keys_of(state[table])] or keys))
        target, owner = (r.choice([*state[it]] or [0]) for it in (table, "customers"))
        self.repriced |= {target} if kind == "p" else set()
        return {
            "I": f"INSERT OR IGNORE INTO customers VALUES ({free}, {uid}, 'c{uid}', 0)",
            "i": f"""INSERT OR IGNORE INTO jobs SELECT {free}, {uid}, 'job {uid}', {100 + uid}, id, uid
                FROM customers WHERE uid = {owner}""",
            "p": f"UPDATE jobs SET price = {500 + uid} WHERE uid = {target}",
        }.get(kind) or {
            "d": f"DELETE FROM {table} WHERE uid = {target}",
            "e": f"UPDATE {table} SET title = 'job {uid}' WHERE uid = {target}",
            "k": f"UPDATE OR IGNORE {table} SET id = {free} WHERE uid = {target}",
        }[kind.lower()]

    def write(self, kinds: str = "IIiiDDdddEepKk", size: int = 1) -> None:
        statements = [self.statement(kinds) for _ in range(size)]
        self.has_batches |= size > 1
        self.log.append("; ".join(statements))
        self.w.together(*statements)

    def release(self, name: str) -> None:
        copy = rebuild("jobs", self.jobs, "id, uid, title, price, cust, owner")
        self.w.publish(RELEASES[name][0] or f"PRAGMA foreign_keys = OFF; {copy} {self.triggers()}")
        self.w.upgrade()
        self.releases.append(name)
        self.log.append(name)

    def run(self) -> str:
        """Returns "right" or "refused"."""
        r = self.r
        for kind in "IIIiiii":
            self.write(kind)
        then, at = self.state(), self.w.moment()
        self.log.append("the moment")
        if self.way == "undo":
            self.release(r.choice(["level", "purge"]))
        for _ in range(r.randrange(0 if self.releases else 1, 3 if self.releases else 7)):
            if r.random() < (0.3 if self.way == "undo" else 0.1):
                self.release(r.choice(["rebuild", "rebuild", "triple", "triple", "level", "purge"]))
            else:
                self.write(size=r.choice([1, 1, 1, 1, 2]))
        request: dict[str, Json] = {
            "whole": {"at": at},
            "table": {"at": at, "table": [r.choice(["customers", "jobs", "jobs"])]},
            "tables": {"at": at, "table": [*SELECTS]},
            "deleted": {"at": at, "only_deleted": True},
            "undo": {"undo_upgrade": 2},
        }
        before, body = self.state(), request[self.way]
        self.log.append(str(body))
        try:
            reply = self.w.c.manage("POST", f"history/{self.w.name}/restore", body)
        except Failure as failure:
            expect(failure.code == "CONFLICT", f"it failed with {failure}")
            expect(self.state() == before, "it was refused, and changed rows")
            self.check_followers()
            return "refused"
        after = self.state()
        self.check_followers()
        self.check_owners(after)
        if self.way == "undo":
            self.check_undo(then, before, after, reply)
        elif self.way == "deleted":
            self.check_deleted(self.carried(then, self.releases), before, after, reply)
        else:
            tables = body.get("table", SELECTS)
            wanted = before | {it: self.carried(then, self.releases)[it] for it in tables}
            expect(self.plain(after) == self.plain(wanted), f"it left {after}, and not {wanted}")
            lost = "jobs" in tables and self.is_lossy(then)
            expect(not lost, "it went through a release that lost values")
        return "right"

    @staticmethod
    def carried(state: State, releases: Iterable[str]) -> State:
        jobs = state["jobs"]
        for name in releases:
            jobs = {uid: new for uid, job in jobs.items() if (new := RELEASES[name][1](job))}
        return state | {"jobs": jobs}

    def is_lossy(self, then: State) -> bool:
        prices = {it.price for it in self.carried(then, self.releases)["jobs"].values()}
        return len(prices) < len({it.price for it in then["jobs"].values()})

    @staticmethod
    def plain(state: State) -> State:
        """Without the totals, which have a check of their own."""
        customers = {uid: replace(it, price=0) for uid, it in state["customers"].items()}
        return state | {"customers": customers}

    def check_followers(self) -> None:
        for name in self.followers:
            has, wanted = (self.w.rows(f"SELECT {it} ORDER BY 1") for it in FOLLOWERS[name][3:])
            expect(has == wanted, f"{name} has {has}, and not {wanted}")

    @staticmethod
    def check_owners(state: State) -> None:
        for job in state["jobs"].values():
            owner = state["customers"].get(job.owner or 0)
            expect(job.cust == (owner and owner.key), f"{job} belongs to {owner}")

    def check_deleted(self, then: State, before: State, after: State, reply: Json) -> None:
        """A transaction of several statements can hide which row is which, and then more are left out."""
        for table, rows in then.items():
            gone = {uid: row for uid, row in rows.items() if uid not in before[table]}
            back = {uid: row for uid, row in gone.items() if fits(row, before[table], after)}
            if self.has_batches:
                back = {uid: row for uid, row in back.items() if uid in after[table]}
            wanted = after | {table: before[table] | back}
            expect(self.plain(after) == self.plain(wanted), f"it left {after}, and not {wanted}")
            counted = sum(it.get("left_out", 0) for it in reply["tables"] if it["table"] == table)
            expect(counted >= len(gone) - len(back), f"it counted {counted} of {table} as left out")

    def check_undo(self, then: State, before: State, after: State, reply: Json) -> None:
        """A job that doesn't go back must be listed."""
        listed = [
            row["key"][0] for it in reply["left"] for row in it["rows"] if it["table"] == "jobs"
        ]
        wanted = dict(before["jobs"])
        spared = self.carried(then, self.releases[1:])["jobs"]
        for uid, old in then["jobs"].items():
            new = RELEASES[self.releases[0]][1](old)
            if new == old or old.key in listed or uid in self.repriced:
                continue
            expect(uid in spared, f"{old} came back, though a later release deletes it")
            wanted[uid] = replace(wanted[uid], price=spared[uid].price) if new else spared[uid]
        expected: Any = self.plain(before | {"jobs": wanted})
        expect(self.plain(after) == expected, f"it left {after}, and not {expected}")
        is_quiet = self.log[-2] == self.releases[0] == self.log[self.log.index("the moment") + 1]
        expect(not (listed and is_quiet and len(self.releases) == 1), f"it left {listed}")


def keys_of(rows: dict[int, Row]) -> set[int | str]:
    return {it.key for it in rows.values()}


def fits(row: Row, others: dict[int, Row], state: State) -> bool:
    """Whether its key is free, and its customer is there under the key that it refers to."""
    owner = state["customers"].get(row.owner or 0)
    return row.key not in keys_of(others) and (
        row.cust is None or (owner and owner.key) == row.cust
    )


def judge(c: Cluster, seeds: Iterable[int]) -> tuple[Counter[tuple[str, str]], list[str]]:
    """Counts the outcomes of each way to restore, and describes the wrong ones."""

    def run(seed: int) -> tuple[str, str, str]:
        history = History(c, seed)
        try:
            return history.way, history.run(), ""
        except Wrong as wrong:
            return history.way, "wrong", "\n  ".join([f"seed {seed}: {wrong}", *history.log])

    with ThreadPoolExecutor(12) as pool:
        outcomes = list(pool.map(run, seeds))
    return Counter(it[:2] for it in outcomes), [it[2] for it in outcomes if it[2]]
