"""A consumer that applies every change has its source's rows, unless it is told to load them again.

F1 to F4, H3 and H11. SQL's feed, the app's stream and each database's stream at each live version are
followed through random writes, releases, stages, withdrawals, changes of key and restores. Some
consumers keep up, and some fall behind. Give seeds as arguments to try others.
"""

import random
import sys
from itertools import count
from typing import Any

from harness import Cluster, Failure, Json, cluster, finish, patiently
from streams_kit import app_events, database_events, last_lsn

KEYS = [(), ("a",), ("b",), ("a", "b")]
STEPS = 10
Key = tuple[str, ...]
Held = dict[tuple[Any, ...], Json]


class Shop:
    """An app with one table, whose column `v` comes and goes, and two databases."""

    def __init__(self, c: Cluster, seed: int) -> None:
        self.c, self.app, self.random = c, f"app-{seed}", random.Random(seed)
        self.databases, self.numbers = [f"pilot-{seed}", f"other-{seed}"], count(1)
        key = self.random.choice(KEYS)
        c.publish(self.app, 1, self.table("t", key, ["a", "b", "v"]))
        self.shapes = {1: (key, ["a", "b", "v"])}
        self.newest = self.released = 1
        self.can_withdraw, self.log = False, [f"seed {seed}, key {key}"]
        for db in self.databases:
            c.create(db, self.app)

    @staticmethod
    def table(name: str, key: Key, columns: list[str]) -> str:
        parts = [f"{it} INT" for it in columns] + [f"PRIMARY KEY ({', '.join(key)})"] * bool(key)
        return f"CREATE TABLE {name}({', '.join(parts)});"

    def release(self) -> None:
        rollout = f"apps/{self.app}/rollout"
        if self.can_withdraw and self.random.random() < 0.5:
            self.log.append("withdraw")
            self.c.abandoning("POST", rollout, {"withdraw": True})
            del self.shapes[self.newest]
            self.shapes[self.newest + 1] = self.shapes[self.newest - 1]
            self.newest = self.released = self.newest + 1
            self.can_withdraw = False
        elif self.released < self.newest:
            self.log.append("end the stage")
            self.c.manage("POST", rollout, {"percent": 100})
            self.released = self.newest
        else:
            self.can_withdraw = self.random.random() < 0.6
            body: Json = {"sql": self.migration()}
            body |= {"stage": {"databases": self.databases[:1]}} if self.can_withdraw else {}
            self.log.append(str(body))
            self.newest += 1
            self.c.manage("PUT", f"apps/{self.app}/versions/{self.newest}", body)
            self.released = self.released if self.can_withdraw else self.newest

    def migration(self) -> str:
        key, columns = self.shapes[self.newest]
        kind = self.random.choice(["key", "key", "column", "column", "replace", "rows"])
        if kind == "key":
            key = self.random.choice(KEYS)
            sql = self.table("n", key, columns) + "INSERT INTO n SELECT * FROM t;"
            sql += "DROP TABLE t; ALTER TABLE n RENAME TO t"
        elif kind == "rows":
            sql = "DELETE FROM t WHERE a % 5 = 0; UPDATE t SET b = -b WHERE a % 2"
        elif "v" not in columns:
            sql, columns = "ALTER TABLE t ADD v INT", ["a", "b", "v"]
        elif kind == "column":
            sql, columns = "ALTER TABLE t DROP v", ["a", "b"]
        else:
            sql = "ALTER TABLE t DROP v; ALTER TABLE t ADD v INT"
        self.shapes[self.newest + 1] = key, columns
        return sql

    def versions(self, db: str) -> list[int]:
        return [it for it in self.shapes if it <= self.released or db == self.databases[0]]

    def write(self, db: str) -> None:
        moment = f"r{last_lsn(self.c, db)}"
        for _ in range(self.random.randrange(6)):
            version, n = self.random.choice(self.versions(db)), next(self.numbers)
            columns = self.shapes[version][1]
            one = f"WHERE a = (SELECT {self.random.choice(['min', 'max'])}(a) FROM t)"
            insert = f"INSERT INTO t VALUES ({', '.join([str(n)] * len(columns))})"
            update = f"UPDATE t SET {self.random.choice(columns)} = {n} {one}"
            sql = self.random.choice([insert, insert, insert, update, f"DELETE FROM t {one}"])
            self.c.rows(f"{db}/schema/{version}", sql)
        if self.random.random() < 0.1:
            self.log.append(f"restore {db}")
            self.c.cli("db", "restore", db, moment).check_returncode()


class Consumer:
    """It knows rows by their database and key."""

    def __init__(self, shop: Shop, diligence: float) -> None:
        self.shop, self.c, self.diligence = shop, shop.c, diligence
        self.held, self.cursor = self.load()

    def shape(self) -> tuple[Key, list[str]]:
        return self.shop.shapes[self.shop.released]

    def query(self, sql: str, at: object) -> tuple[list[Json], int]:
        body = {"app": self.shop.app, "sql": sql, "at": at}
        reply = patiently(lambda: self.c.manage("POST", "lake/query", body), 60)
        rows = [dict(zip(reply["columns"], row, strict=True)) for row in reply["rows"]]
        return rows, reply["snapshot"]

    def place(self, row: Json) -> tuple[Any, ...]:
        return row.get("_db_id"), *((it, row[it]) for it in self.shape()[0] or ["rowid"])

    def load(self) -> tuple[Held, int]:
        rows, snapshot = self.query("SELECT *, _db_id, _rowid AS rowid FROM t", None)
        return {self.place(row): row for row in rows}, snapshot

    def follow(self) -> None:
        raise NotImplementedError

    def apply(self, event: Json) -> None:
        for change in event.get("changes", []):
            self.held[event.get("db_id"), *change["key"].items()] = change["row"]

    def goes_on(self) -> bool:
        """Whether it was not told to load again."""
        right, cursor = self.load()
        try:
            self.follow()
            got, expected = (
                {at: [row.get(it) for it in self.shape()[1]] for at, row in held.items() if row}
                for held in (self.held, right)
            )
            if got != expected:
                who = f"{type(self).__name__} {getattr(self, 'path', '')}"
                finish(False, f"{who} has {got} for {expected}, after {self.shop.log}")
            self.cursor = cursor
            return True
        except Failure as failure:
            if failure.code != "PAST_RETENTION":
                raise
            self.held, self.cursor = right, cursor
            return False


class Feed(Consumer):
    def follow(self) -> None:
        columns = ", ".join(self.shape()[1])
        sql = f"""SELECT {columns}, _op, _db_id, _rowid AS rowid FROM history.t
            WHERE _snapshot > {self.cursor} ORDER BY _db_id, _lsn, _seq"""
        for row in self.query(sql, None)[0]:
            self.held[self.place(row)] = {} if row["_op"] == "delete" else row


class Warehouse(Consumer):
    def follow(self) -> None:
        for _, _, event in app_events(self.c, self.shop.app, self.cursor):
            self.apply(event)


class Listener(Consumer):
    def __init__(self, shop: Shop, diligence: float, db: str, version: int) -> None:
        self.path, self.version = f"{db}/schema/{version}", version
        super().__init__(shop, diligence)

    def shape(self) -> tuple[Key, list[str]]:
        return self.shop.shapes[self.version]

    def load(self) -> tuple[Held, int]:
        names = ["rowid", *self.shape()[1]]
        found = self.c.rows(self.path, f"SELECT {', '.join(names)} FROM t")
        rows = [dict(zip(names, row, strict=True)) for row in found]
        return {self.place(row): row for row in rows}, last_lsn(self.c, self.path)

    def follow(self) -> None:
        for event in database_events(self.c, self.path, self.cursor):
            self.apply(event)


def run(c: Cluster, seed: int) -> None:
    shop, consumers = Shop(c, seed), dict[tuple[Any, ...], Consumer]()
    # The last steps have only writes. All catch up in the first. In the second, only a listener with
    # another key may be refused.
    for step in range(STEPS + 2):
        if 1 < step < STEPS:
            shop.release()
        for db in shop.databases:
            shop.write(db)
        if step == STEPS - 1 and shop.released < shop.newest:
            shop.release()
        c.lake(shop.app, "SELECT count(*) FROM t")
        consumers = {at: it for at, it in consumers.items() if at[0] in (0, *shop.shapes)}
        for at, consumer in consumers.items():
            is_due = step >= STEPS or shop.random.random() < consumer.diligence
            has_key = consumer.shape()[0] in ((), shop.shapes[shop.released][0])
            if is_due and not consumer.goes_on() and has_key and step in (1, STEPS + 1):
                finish(False, f"{at} was refused with no release, after {shop.log}")
        for diligence in (1, 0.3):
            for kind in (Feed, Warehouse):
                if (at := (0, kind, diligence)) not in consumers:
                    consumers[at] = kind(shop, diligence)
            for db in shop.databases:
                for version in shop.versions(db):
                    if (at := (version, db, diligence)) not in consumers:
                        consumers[at] = Listener(shop, diligence, db, version)


with cluster() as c:
    for seed in [int(it) for it in sys.argv[1:] if it.isdigit()] or [1, 2, 5]:
        run(c, seed)
    finish(True, "every consumer had its source's rows, or was told to load them again")
