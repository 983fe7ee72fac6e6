"""A large fork is made by a few records, and its home, its past and analysts all have the source's rows."""

from harness import Cluster, cluster, finish, now

SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, title TEXT, twice AS (id * 2), cost REAL);
CREATE INDEX jobs_title ON jobs(title);
CREATE TABLE tags(name TEXT COLLATE NOCASE, n, note, PRIMARY KEY (n DESC, name)) WITHOUT ROWID;
CREATE VIRTUAL TABLE words USING fts5(body);
CREATE TABLE spare(a);
"""
OWN = "CREATE TABLE mine(id INTEGER PRIMARY KEY AUTOINCREMENT, b); CREATE INDEX mine_b ON mine(b)"
COUNT = "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT {}) "
QUERIES = [
    "SELECT count(*), sum(twice), sum(cost), max(title) FROM jobs",
    "SELECT * FROM tags ORDER BY n, name",
    "SELECT rowid FROM words WHERE words MATCH 'w7'",
    "SELECT * FROM mine",
    "SELECT * FROM sqlite_sequence ORDER BY name",
]
SUMS = "SELECT count(*), sum(cost), max(title) FROM jobs"
wrong = []


def expect(what: str, found: object, expected: object) -> None:
    if found != expected:
        wrong.append(f"{what}: {str(found)[:200]}, not {str(expected)[:200]}")


def contents(c: Cluster, path: str) -> object:
    return [c.rows(path, it) for it in QUERIES]


def fill(c: Cluster, db: str, ddl: str) -> None:
    for sql in ddl.split(";"):
        c.rows(db, sql)
    for _ in range(3):
        jobs = "INSERT INTO jobs(title, cost) SELECT hex(randomblob(3000)), i * 0.5 FROM n"
        c.rows(db, COUNT.format(1000) + jobs)
    tags = "INSERT INTO tags SELECT char(65 + i % 50), iif(i % 2, i - 99, 'k' || i), i FROM n"
    c.rows(db, COUNT.format(300) + tags)
    c.rows(db, COUNT.format(300) + "INSERT INTO words SELECT 'w' || (i % 10) FROM n")
    c.rows(db, COUNT.format(30) + "INSERT INTO mine(b) SELECT randomblob(i) FROM n")
    c.rows(db, "DELETE FROM jobs WHERE id > 2990")


def check_fork(c: Cluster, source: str, name: str, at: str, expected: object) -> None:
    c.manage("POST", f"history/{source}/fork", {"name": name, "region": c.region, "at": at})
    expect(f"{name} has few records", c.manage("GET", f"databases/{name}")["lsn"] <= 5, True)
    expect(name, contents(c, name), expected)
    expect(f"{name}'s pages", c.rows(name, "PRAGMA integrity_check"), [["ok"]])
    then = now()
    expect("the next id", c.rows(name, "INSERT INTO jobs DEFAULT VALUES RETURNING id"), [[3001]])
    c.rows(name, "DELETE FROM tags WHERE note % 3 = 0")
    c.rows(name, "INSERT INTO words VALUES ('w7')")
    c.rows(name, "ALTER TABLE mine ADD extra DEFAULT 1")
    expect(f"{name}'s past", contents(c, f"{name}/at/{then}"), expected)
    expect(f"{name}'s history", contents(c, f"{name}/at/{now()}"), contents(c, name))
    verified = c.cli("db", "verify", name)
    expect(f"verifying {name} ({verified.stdout}{verified.stderr})", verified.returncode, 0)


with cluster() as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    fill(c, "acme", OWN)
    c.create("alone")
    fill(c, "alone", SCHEMA + OWN)
    then, acme, alone = now(), contents(c, "acme"), contents(c, "alone")
    check_fork(c, "acme", "first", then, acme)
    check_fork(c, "alone", "second", then, alone)
    c.publish(
        "field", 2, "ALTER TABLE spare ADD b; ALTER TABLE jobs ADD done; UPDATE jobs SET done = 1"
    )
    check_fork(c, "acme", "third", then, acme)
    for name in ["first", "third"]:
        for sql in [SUMS, "SELECT sum(done) FROM jobs", "SELECT count(*) FROM tags"]:
            found = c.rows(name, sql)
            expect(f"analysts, {sql}", c.lake("field", f"{sql} WHERE _db = '{name}'", now()), found)
    finish(not wrong, "; ".join(wrong) or "all agree")
