"""A cluster that an earlier version of Tidewater fills under load, and all that it answered."""

from __future__ import annotations

import itertools
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial

from harness import BINARY, Failure, Rows, finish, now, patiently, until
from operator_kit import IDS, JOBS, Site, release, site

REGIONS = ["us-east", "eu-west"]
MANY = [f"t{n}" for n in range(24)]
SCHEMA = f"""{JOBS}
CREATE TABLE tags(k TEXT PRIMARY KEY, v) WITHOUT ROWID;
CREATE TABLE events(id INTEGER PRIMARY KEY AUTOINCREMENT, what);
CREATE TABLE spare(a);
CREATE VIRTUAL TABLE doc USING fts5(body);
CREATE TRIGGER tagged AFTER INSERT ON tags BEGIN INSERT INTO events(what) VALUES (new.k); END;
""" + "".join(f"CREATE TABLE {t}(id INTEGER PRIMARY KEY, a, code TEXT, b REAL);" for t in MANY)
RELEASES = [
    "ALTER TABLE t0 ADD COLUMN priority INT DEFAULT 4; CREATE INDEX by_code ON t1(code)",
    "ALTER TABLE t2 RENAME COLUMN b TO weight",
    "ALTER TABLE t3 ALTER COLUMN code TO code INTEGER",
    "ALTER TABLE t4 ADD COLUMN twice INT; UPDATE t4 SET twice = id * 2",
    "ALTER TABLE t5 DROP COLUMN b; DROP TABLE spare",
    "CREATE TABLE late(id INTEGER PRIMARY KEY); INSERT INTO late SELECT id FROM t6",
]
READS = [
    *(f"SELECT * FROM {t} ORDER BY 1" for t in ["jobs", "tags", "events", "own", *MANY]),
    "SELECT rowid FROM doc('kite') ORDER BY 1",
    "SELECT name, seq FROM sqlite_sequence",
]
ACROSS = [
    *(f"SELECT _db, id, code FROM {t} ORDER BY 1, 2" for t in ["t0", "t4", "t23"]),
    "SELECT _db, k FROM tags ORDER BY 1, 2",
    "SELECT _db, _lsn, _op, id FROM history.t7 ORDER BY 1, 2, 3, 4",
]


def some_write(pick: random.Random) -> str:
    table, n = pick.choice(MANY), pick.randrange(40)
    value = pick.choice(["NULL", "random()", "1.5", "'é€'", "randomblob(9)", "randomblob(9000)"])
    return pick.choice(
        [
            *[f"INSERT OR REPLACE INTO {table}(id, a, code) VALUES ({n}, {value}, '0{n}')"] * 5,
            f"UPDATE {table} SET a = {value} WHERE id % 3 = {n % 3}",
            f"DELETE FROM {table} WHERE id % 7 = {n % 7}",
            f"INSERT OR REPLACE INTO tags VALUES ('k{n}', {value})",
            f"INSERT INTO doc VALUES ('red kite {n}')",
            f"INSERT INTO own(a) VALUES ({value})",
        ]
    )


class Tenants:
    """Uses a cluster, and remembers what it must go on answering."""

    def __init__(self, s: Site) -> None:
        self.s = s
        self.names: list[str] = []
        self.ids = itertools.count(1)
        self.acknowledged: dict[str, set[int]] = defaultdict(set)
        self.past: list[tuple[str, Callable[[], object], object]] = []
        s.publish(1, SCHEMA)
        for n in range(12):
            self.create(f"db{n}", REGIONS[n % 2], has_app=n < 10)

    def create(self, name: str, region: str, has_app: bool = True) -> None:
        if has_app:
            self.s.create(name, region)
        else:
            self.s.manage("PUT", f"databases/{name}", {"region": region})
            body = {"requests": [{"type": "sequence", "sql": SCHEMA}, {"type": "close"}]}
            patiently(lambda: self.s.call("POST", f"/db/{name}/v2/pipeline", body), 30)
        self.s.rows(name, "CREATE TABLE own(id INTEGER PRIMARY KEY, a)")
        self.names.append(name)

    def delete(self, name: str) -> None:
        self.s.manage("DELETE", f"databases/{name}")
        self.names.remove(name)
        del self.acknowledged[name]

    @contextmanager
    def writing(self, names: list[str]) -> Iterator[None]:
        stop = threading.Event()

        def write(name: str) -> None:
            pick = random.Random(f"{name} {len(self.past)}")
            while not stop.wait(0.01):
                with suppress(Failure):
                    n = next(self.ids)
                    self.s.rows(name, f"INSERT INTO jobs(id) VALUES ({n})", 0)
                    self.acknowledged[name].add(n)
                    for _ in range(4):
                        self.s.rows(name, some_write(pick), 0)

        enough = {name: len(self.acknowledged[name]) + 20 for name in names}
        with ThreadPoolExecutor(len(names)) as pool:
            done = pool.map(write, names)
            try:
                assert until(lambda: all(len(self.acknowledged[n]) > enough[n] for n in names), 300)
                yield
            finally:
                stop.set()
            list(done)

    def dump(self, path: str) -> list[Rows]:
        return [self.s.rows(path, read, 90) for read in READS]

    def remember(self) -> dict[str, list[Rows]]:
        """Notes the present as a moment of the past, and returns each home's rows."""
        homes, moment = {name: self.dump(name) for name in self.names}, now()
        self.s.lake("SELECT 1", moment)
        for at in (moment, self.s.manage("GET", "lake")["snapshot"]):
            for name, rows in homes.items():
                self.past.append((f"{name} at {at}", partial(self.dump, f"{name}/at/{at}"), rows))
            for sql in ACROSS:
                ask = partial(self.s.lake, sql, at)
                self.past.append((f"{sql} at {at}", ask, ask()))
        return homes

    def differences(self, homes: dict[str, list[Rows]]) -> list[str]:
        wrong = [name for name, rows in homes.items() if self.dump(name) != rows]
        wrong += [what for what, ask, answer in self.past if ask() != answer]
        wrong += [
            f"{name} in the lake"
            for name in self.names
            if self.dump(name) != self.dump(f"{name}/at/{now()}")
        ]
        listed = {it["name"] for it in self.s.manage("GET", "databases")["databases"]}
        wrong += [f"whether {name} exists" for name in listed ^ set(self.names)]
        code, said = self.s.cli("db", "verify", "--all")
        return wrong + [said] * bool(code)

    def lost_writes(self) -> list[str]:
        kept = {name: {n for (n,) in self.s.rows(name, IDS)} for name in self.names}
        return [f"writes to {name}" for name in kept if self.acknowledged[name] - kept[name]]


def fill(t: Tenants) -> None:
    """Releases, moves, a compaction and deletes, under writes. `db0` sleeps through the releases."""
    with t.writing(t.names):
        t.s.manage("POST", "lake/compact", {})
    t.remember()
    with t.writing(t.names[1:]):
        for version, sql in enumerate(RELEASES, 2):
            t.s.publish(version, sql)
            t.s.must("db", "move", f"db{version + 4}", REGIONS[(version + 1) % 2])
    t.delete("db2")
    t.delete("db3")
    t.create("db3", REGIONS[0])
    t.s.must("db", "create", "fork", "--region", REGIONS[1], "--from", f"db4@{now()}")
    t.names.append("fork")


def write_with_a_key(s: Site) -> object:
    body = {"stmt": {"sql": "INSERT INTO own(a) VALUES (random()) RETURNING id, a"}}
    send = partial(s.call, "POST", "/db/db1/v1/execute", body, key="once")
    return patiently(send, 30)["result"]["rows"]


def make_tokens(s: Site) -> Callable[[], list[str]]:
    """A revoked token and a good one. The result names those that are now taken for the other."""
    revoked = s.manage("POST", "tokens", {"db": "db1"})["token"]
    s.manage("POST", "tokens/revoke", {"db": "db1"})
    good = s.manage("POST", "tokens", {"db": "db1"})["token"]

    def works(token: str) -> bool:
        with suppress(Failure):
            return bool(s.rows("db1", "SELECT 1", token=token))
        return False

    return lambda: ["a revoked token"] * works(revoked) + ["a good token"] * (not works(good))


def start_with_kills(s: Site) -> None:
    for step in range(16):
        s.start()
        time.sleep(0.01 * 1.5**step)
        s.kill()
    s.start()


def reseed_with_kills(s: Site) -> None:
    for seconds in (0.1, 0.4, 1.5):
        s.wait_for_problem("reseed", 20)
        reseed = s.launch("lake", "reseed", "--yes")
        time.sleep(seconds)
        s.kill()
        reseed.kill()
        reseed.wait()
        s.start()
    if not until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90):
        s.must("lake", "reseed", "--yes")


def check_update_and_backup(version: str) -> None:
    with site(dict.fromkeys(REGIONS, 3), binary=release(version)) as s:
        s.start()
        s.settle()
        t = Tenants(s)
        fill(t)
        wrong_tokens, reply = make_tokens(s), write_with_a_key(s)
        homes = t.remember()
        backup = s.back_up()
        with t.writing(t.names[4:]):
            s.kill("store")
            time.sleep(5)
            s.kill()

        s.binary = BINARY
        start_with_kills(s)
        s.settle()
        wrong = ["a key"] * (write_with_a_key(s) != reply) + wrong_tokens() + t.lost_writes()
        wrong += t.differences({name: homes[name] for name in t.names[:4]})
        if wrong:
            finish(False, f"after the update from {version}, these differ: {wrong}")
        s.must("cluster", "finalize")
        with t.writing(t.names):
            s.publish(len(RELEASES) + 2, "CREATE INDEX by_a ON t8(a)")
            s.manage("POST", "lake/compact", {})
        if wrong := t.lost_writes() + t.differences({}):
            finish(False, f"after finalizing and compacting, these differ: {wrong}")

        s.destroy()
        s.put_in_store(backup)
        start_with_kills(s)
        reseed_with_kills(s)
        s.settle()
        wrong = wrong_tokens() + t.differences(homes)
        finish(not wrong, f"after restoring a backup of {version}, these differ: {wrong}")
