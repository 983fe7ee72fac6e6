"""After each seeded release, all live versions, the past, an export and the feed match SQLite."""

# TIDEWATER_SEED is the first seed, and TIDEWATER_SEEDS says how many to run.

import os
import random
import re
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from feed_kit import Mirror
from harness import Cluster, Failure, Rows, cluster, finish
from schemas_kit import Workspace, rebuild

RELEASES = 6
# Each with its columns, and whether the table is WITHOUT ROWID.
KEYS = [
    (["id"], False),
    (["code"], False),
    (["code", "id"], False),
    ([], False),
    (["id"], True),
    (["code"], True),
]
COMPUTED = ["n * 2", "n + id", "length(code) + n"]
BESIDE = """
CREATE VIRTUAL TABLE notes USING fts5(words);
CREATE VIRTUAL TABLE boxes USING rtree_i32(id, low, high);
CREATE TABLE notes_seen(id INTEGER PRIMARY KEY AUTOINCREMENT, what TEXT) STRICT;
"""
OWN = [
    "CREATE VIEW mine AS SELECT id AS id, body AS body FROM jobs",
    "CREATE TABLE pins(id INTEGER PRIMARY KEY, twice AS (id * 2) STORED)",
    "CREATE TABLE counts(jobs)",
    "CREATE TRIGGER pin AFTER INSERT ON pins BEGIN INSERT INTO counts SELECT count(body) FROM jobs; END",
    "CREATE VIRTUAL TABLE own_notes USING fts4(words)",
]
READS = [
    *(f"SELECT * FROM {it} ORDER BY 1" for it in ("mine", "pins", "counts", "boxes", "notes_seen")),
    "SELECT rowid, * FROM notes('red') ORDER BY 1",
    "SELECT rowid, * FROM own_notes WHERE words MATCH 'red' ORDER BY 1",
]


class Trial:
    """An app with one database, and SQLite beside it, which is given the newest names."""

    def __init__(self, c: Cluster, seed: int) -> None:
        self.random, self.serial, self.story = random.Random(seed), 0, []
        self.table, self.key = "jobs", self.random.choice(KEYS)
        self.id_type, self.is_strict = self.random.choice(["INT", "INTEGER"]), False
        # By a name that never changes: today's name and definition.
        self.columns = {it: [it, "TEXT"] for it in ("code", "body")} | {"n": ["n", "INT"]}
        self.versions, self.oldest, self.searches = [], 1, []
        self.stock = sqlite3.connect(":memory:", isolation_level=None)
        first = f"CREATE TABLE jobs{self.definition()};{BESIDE}"
        self.w, self.mirror = Workspace(c, first, f"app-{seed}"), Mirror(c, f"app-{seed}")
        self.published(first)
        for sql in OWN:
            self.write(sql, sql, 1)

    def fresh(self, stem: str) -> str:
        self.serial += 1
        return f"{stem}{self.serial}"

    def definition(self) -> str:
        key, without_rowid = self.key
        parts = [f"id {self.id_type}", *(" ".join(it) for it in self.columns.values())]
        parts += [f"PRIMARY KEY({', '.join(key)})"] if key else []
        options = ["WITHOUT ROWID"] * without_rowid + ["STRICT"] * self.is_strict
        return f"({', '.join(parts)}) {', '.join(options)}"

    def published(self, sql: str) -> None:
        self.story.append(f"-- version {self.w.version}, live from {self.oldest}\n{sql}")
        # Otherwise SQLite refuses a rebuild for the sake of the database's own view.
        legacy = r"PRAGMA legacy_alter_table = ON; \g<0> PRAGMA legacy_alter_table = OFF;"
        self.stock.executescript(re.sub("ALTER TABLE new_.*?;", legacy, sql))
        self.versions.append((self.table, {it: column[0] for it, column in self.columns.items()}))

    def new_column(self, is_added: bool) -> str:
        kinds = ["INT DEFAULT 7", "TEXT", "ANY" if self.is_strict else "REAL DEFAULT 1.5"]
        kinds += [f"INT AS ({self.random.choice(COMPUTED)})"]
        kinds += [] if is_added else [f"INT AS ({self.random.choice(COMPUTED)}) STORED"]
        name = self.fresh("x")
        self.columns[name] = [name, self.random.choice(kinds)]
        return " ".join(self.columns[name])

    def rebuilt(self) -> str:
        spare = [it for it in self.columns if it.startswith("x")]
        for it in spare:
            if " AS " in self.columns[it][1] and self.random.random() < 0.5:
                form = self.random.choice(["", "STORED"])
                self.columns[it][1] = f"INT AS ({self.random.choice(COMPUTED)}) {form}"
            elif self.random.random() < 0.3:
                del self.columns[it]
        copied = ["id", *(name for name, kind in self.columns.values() if " AS " not in kind)]
        if self.random.random() < 0.6:
            self.key = self.random.choice(KEYS)
        if self.random.random() < 0.4:
            self.is_strict = not self.is_strict
        if self.random.random() < 0.3:
            self.columns = dict(self.random.sample(list(self.columns.items()), len(self.columns)))
        if self.random.random() < 0.5:
            self.new_column(is_added=False)
        return rebuild(self.table, self.definition(), ", ".join(copied))

    def change(self) -> str:
        alter, spare = f"ALTER TABLE {self.table}", [it for it in self.columns if it[0] == "x"]
        match self.random.randrange(10):
            case 0:
                self.table = self.fresh("jobs")
                return f"{alter} RENAME TO {self.table};"
            case 1:
                column = self.columns[self.random.choice(["body", *spare])]
                old, column[0] = column[0], self.fresh("renamed")
                return f"{alter} RENAME {old} TO {column[0]};"
            case 2 if spare:
                return f"{alter} DROP {self.columns.pop(self.random.choice(spare))[0]};"
            case 2 | 3:
                return f"{alter} ADD {self.new_column(is_added=True)};"
            case 4:
                rows = f"{self.table} WHERE id % 3 = {self.random.randrange(3)}"
                return f"""INSERT INTO notes_seen(what) SELECT code FROM {rows} ORDER BY id;
                    UPDATE {self.table} SET n = n + 1; DELETE FROM {rows} AND n % 2;"""
            case 5 if self.searches and self.random.random() < 0.5:
                return f"DROP TABLE {self.searches.pop()};"
            case 5:
                self.searches.append(name := self.fresh("search"))
                return f"""CREATE VIRTUAL TABLE {name} USING fts{self.random.choice("45")}(words);
                    INSERT INTO {name}(rowid, words)
                    SELECT id, {self.columns["body"][0]} FROM {self.table};"""
            case _:
                return self.rebuilt()

    def release(self) -> None:
        sql, version = self.change() + self.change(), self.w.version + 1
        if self.random.random() < 0.2:
            self.oldest = self.random.randint(self.oldest, version)
        try:
            self.w.publish(sql, retire_before=self.oldest)
        except Failure as refusal:
            if "is live" not in refusal.message:
                self.story.append(sql)
                raise
            self.oldest = version
            self.w.publish(sql, retire_before=version)
        self.published(sql)

    def write(self, ours: str, theirs: str, version: int) -> None:
        self.story.append(f"{ours}; -- as version {version}")
        self.w.write(ours, version=version)
        self.stock.execute(theirs)

    def write_some(self) -> None:
        for _ in range(8):
            self.serial += 1
            n, words = self.serial, self.random.choice(["red pump", "valve", "007"])
            some = f"id = (SELECT {self.random.choice(['min', 'max'])}(id) FROM {{table}})"
            insert = f"INSERT INTO {{table}}(id, code, n, {{body}}) VALUES ({n * 7 % 997}, 'c{n}', {n}, '{words}')"
            template = self.random.choice(
                [
                    *[insert] * 6,
                    f"UPDATE {{table}} SET {{body}} = '{words}', n = {n} WHERE {some}",
                    f"UPDATE {{table}} SET code = 'c{n}' WHERE {some}",
                    f"UPDATE {{table}} SET id = {n * 7 % 997} WHERE {some}",
                    f"DELETE FROM {{table}} WHERE {some}",
                    f"INSERT INTO notes VALUES ('{words}')",
                    f"INSERT INTO own_notes VALUES ('{words}')",
                    f"INSERT INTO boxes VALUES ({n}, 0, {n})",
                    f"INSERT INTO pins VALUES ({n})",
                ]
            )
            version = self.random.randint(self.oldest, self.w.version)
            spoken = [self.versions[version - 1], self.versions[-1]]
            self.write(*(template.format(table=t, **names) for t, names in spoken), version)

    def expect(self, who: str, sql: str, got: Rows, want: Rows) -> None:
        assert got == want, f"{who} gave {got} for {sql}, and should give {want}"

    def compare(self) -> list[tuple[str, int, str, Rows]]:
        """Returns what each live version read, with the moment, the version and the query."""

        def stock(sql: str) -> Rows:
            return [list(row) for row in self.stock.execute(sql)]

        w, at, (table, names) = self.w, self.w.moment(), self.versions[-1]
        reads = [f"SELECT * FROM {table} ORDER BY id", *READS]
        reads += [
            f"SELECT rowid, * FROM {it} WHERE words MATCH 'red' ORDER BY 1" for it in self.searches
        ]
        with closing(sqlite3.connect(w.export())) as file:
            for sql in reads:
                self.expect("the home", sql, w.rows(sql), stock(sql))
                self.expect("the past", sql, w.rows(sql, at=at), stock(sql))
                self.expect("an export", sql, [list(it) for it in file.execute(sql)], stock(sql))
        seen = []
        for version in range(self.oldest, w.version + 1):
            old_table, old = self.versions[version - 1]
            # A rebuild copies no generated column, so it makes a new one.
            shared = [it for it in old if it in names and " AS " not in self.columns[it][1]]
            ours, theirs = (
                f"SELECT id, {', '.join(known[it] for it in shared)} FROM {name} ORDER BY 1"
                for name, known in [(old_table, old), (table, names)]
            )
            self.expect(f"version {version}", ours, w.rows(ours, version), stock(theirs))
            whole = f"SELECT * FROM {old_table} ORDER BY id"
            seen.append((at, version, whole, w.rows(whole, version)))
        columns = ["id", "code", "n", names["body"]]
        sql = f"SELECT {', '.join(columns)} FROM {table} ORDER BY 1"
        self.expect("the feed", sql, self.mirror.follow(table, columns, self.key[0]), stock(sql))
        return seen

    def run(self) -> None:
        self.write_some()
        seen = self.compare()
        for _ in range(RELEASES):
            self.release()
            self.write_some()
            seen += self.compare()
        for at, version, sql, rows in seen:
            self.expect(f"version {version} at {at}", sql, self.w.rows(sql, version, at), rows)


def first_wrong(c: Cluster, seed: int) -> str | None:
    trial = Trial(c, seed)
    try:
        trial.run()
    except (AssertionError, Failure, sqlite3.Error) as wrong:
        return "\n".join([*trial.story, f"TIDEWATER_SEED={seed}: {wrong!r}"])
    return None


with cluster() as c, ThreadPoolExecutor(4) as pool:
    first = int(os.environ.get("TIDEWATER_SEED", 0))
    seeds = range(first, first + int(os.environ.get("TIDEWATER_SEEDS", 4)))
    wrong = [it for it in pool.map(lambda seed: first_wrong(c, seed), seeds) if it]
    finish(not wrong, "\n\n".join(wrong) or f"all of {seeds} agree")
