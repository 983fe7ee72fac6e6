"""An app that is locked and unlocked in turn, while its writers try to break its schema."""

from __future__ import annotations

import users
from app_server import AppServer
from harness import Json
from world import REGIONS, Client, Database, is_ok

APP = "permits"
DATABASES = 9
SCHEMA = """
CREATE TABLE forms(w INTEGER PRIMARY KEY, n INTEGER, r REAL, t TEXT, b BLOB, x INTEGER, raw);
CREATE TABLE seals(w INTEGER PRIMARY KEY, n INTEGER);
CREATE TRIGGER passed_on AFTER UPDATE OF raw ON forms BEGIN
  INSERT INTO seals VALUES (-new.w, new.raw);
END"""
# The middle statement of a write. Releases change the type of `x`, so that one is apart.
SOUND = [
    "UPDATE forms SET n = '7', r = 1, t = 7, b = x'07' WHERE w = {w}",
    "UPDATE forms SET n = 7.0, r = NULL, raw = '7' WHERE w = {w}",
]
BREACHES = [
    "UPDATE forms SET n = 'seven' WHERE w = {w}",
    "UPDATE forms SET n = w + 0.5 WHERE w = {w}",
    "UPDATE forms SET t = x'07' WHERE w = {w}",
    "UPDATE forms SET raw = 'seven' WHERE w = {w}",
    "REPLACE INTO forms(w, r) VALUES ({w}, 'seven')",
    "INSERT INTO forms(w) VALUES ({w}) ON CONFLICT DO UPDATE SET b = 7",
    "CREATE VIEW IF NOT EXISTS own{w} AS SELECT 7; DROP VIEW own{w}",
]
TEXT_IN_X = "UPDATE forms SET x = 'seven' WHERE w = {w}"


class Locks:
    def __init__(self, c: Client, server: AppServer) -> None:
        self.server, self.all, cluster = server, [], c.world.cluster
        self.types = {1: "INTEGER"}  # of `x`, in each version that has been published
        self.is_locked = False
        cluster.publish(APP, 1, SCHEMA)
        for number in range(DATABASES):
            name, region = f"permit{number}", REGIONS[number % len(REGIONS)]
            made = cluster.manage("PUT", f"databases/{name}", {"region": region, "app": APP})
            token = cluster.manage("POST", "tokens", {"db": name})["token"]
            self.all.append(Database(name, made["id"], token, "", 1, made["lsn"], False))

    def lock_or_unlock(self, c: Client) -> None:
        """Each release retypes `x`. Most also change the lock, and the others must keep it."""
        version = len(self.types) + 1
        kind = "TEXT" if self.types[version - 1] == "INTEGER" else "INTEGER"
        body: Json = {"sql": f"ALTER TABLE forms ALTER COLUMN x TO x {kind}"}
        if c.random.random() < 0.7:
            body["locked"] = not self.is_locked
        if is_ok(c.insist("lock", "PUT", f"apps/{APP}/versions/{version}", body, version=version)):
            self.types = self.types | {version: kind}
            self.is_locked = body.get("locked", self.is_locked)

    def write_permit(self, c: Client) -> None:
        """A transaction may wait before its `COMMIT`, so that a lock comes while it is open."""
        db, wid = c.random.choice(self.all), next(c.world.ids)
        version, kind = c.random.choice(list(self.types.items())[-3:])
        middle = c.random.choice([*SOUND, TEXT_IN_X] * 2 + BREACHES)
        sql = [f"INSERT INTO forms(w) VALUES ({wid})", *middle.format(w=wid).split("; ")]
        sql += [f"INSERT INTO seals VALUES ({wid}, 7)"]
        c.world.may_write.wait()
        if (way := c.random.choice(["plain", "batch", "script", "transaction"])) == "plain":
            line, _ = c.sql(db, f"schema/{version}/", ["BEGIN IMMEDIATE", *sql, "COMMIT"])
        else:
            order = {"statements": sql, "mode": "write", "way": way}
            line = self.server.run(c, db, version, order | {"wait_ms": c.random.choice([0, 900])})
        breaks = middle in BREACHES or middle == TEXT_IN_X and kind == "INTEGER"
        c.world.note("permit", line, name=db.name, wid=wid, sql=middle, breaks=breaks, tables=None)

    def move_permit(self, c: Client) -> None:
        name, body = c.random.choice(self.all).name, {"region": c.random.choice(REGIONS)}
        c.call("permit-move", "POST", f"databases/{name}/move", body, name=name)

    def settle(self, c: Client) -> None:
        for db in self.all:
            c.world.note("permits", c.repeat(lambda: read_home(c, db)), name=db.name)


def read_home(c: Client, db: Database) -> Json:
    """The writes whose first statement has left a row, and those whose last one has."""
    line, results = c.sql(db, "", [f"SELECT w FROM {it} WHERE w > 0" for it in ("forms", "seals")])
    ids = [[users.decode(w) for (w,) in it["rows"]] for it in results if it]
    return line | {"rows": ids}
