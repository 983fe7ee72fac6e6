"""After each of many kinds of release, the home, the past, a fork and an export agree."""

from harness import finish
from schemas_kit import rebuild, workspace

FIRST = """
CREATE TABLE sites(id INTEGER PRIMARY KEY AUTOINCREMENT, zip ANY, name TEXT) STRICT;
CREATE TABLE jobs(id INT PRIMARY KEY, title TEXT, net TEXT, tax AS (net / 10),
    gross AS (net + tax) STORED);
CREATE TABLE crews(id INTEGER PRIMARY KEY, size, twice AS (size * 2));
CREATE TABLE log(seen);
CREATE VIRTUAL TABLE pages USING fts5(body);
CREATE VIEW titles AS SELECT id, title FROM jobs;
CREATE TRIGGER noted AFTER INSERT ON jobs BEGIN INSERT INTO log SELECT count(*) FROM titles; END;
"""
FILL = [
    "INSERT INTO sites VALUES (1, '007', 'Depot')",
    "INSERT INTO crews VALUES (1, 3)",
    "INSERT INTO jobs VALUES (30, 'red pump', '100'), (20, 'valve', '007')",
    "INSERT INTO pages VALUES ('bleed the pump')",
    "CREATE TABLE pins(job REFERENCES jobs(id), crew REFERENCES crews(id))",
    "INSERT INTO pins VALUES (30, 1)",
    'CREATE VIEW mine AS SELECT "title" FROM titles',
    "CREATE VIRTUAL TABLE found USING fts5(title, content=jobs, content_rowid=id)",
    "INSERT INTO found(found) VALUES ('rebuild')",
]
# Each with the first version that it leaves live.
RELEASES = [
    ("ALTER TABLE jobs RENAME title TO name;", 1),
    ("ALTER TABLE jobs ALTER COLUMN net TO net INTEGER;", 1),
    ("ALTER TABLE jobs ALTER COLUMN tax TO tax AS (net / 5);", 1),
    (rebuild("sites", "(name TEXT, id INTEGER PRIMARY KEY AUTOINCREMENT)", "id, name"), 1),
    ("DROP TABLE crews; ALTER TABLE jobs ADD token; UPDATE jobs SET token = random();", 1),
    ("ALTER TABLE jobs ALTER COLUMN id TO id INTEGER PRIMARY KEY;", 7),
]
READS = [
    *(f"SELECT * FROM {it} ORDER BY 1" for it in ("sites", "jobs", "log", "pins", "mine")),
    "SELECT * FROM found('pump')",
    "SELECT * FROM pages('pump')",
]

with workspace(FIRST) as w:
    w.write(*FILL)
    wrong = []
    for sql, oldest in RELEASES:
        w.publish(sql, retire_before=oldest)
        for version in range(oldest, w.version + 1):
            w.write(f"INSERT INTO jobs(id, net) VALUES ({w.version}0{version}, 5)", version=version)
        at, fork = w.moment(), f"fork-{w.version}"
        w.c.manage("POST", "history/acme/fork", {"name": fork, "region": w.c.region, "at": at})
        for read in READS:
            got = {"export": w.exported(read), "fork": w.c.rows(fork, read)}
            wrong += [(w.version, it, read, got[it]) for it in got if got[it] != w.rows(read)]
            for version in range(oldest, w.version + 1):
                past = w.attempt(read, version, at)
                if past != w.rows(read, version):
                    wrong.append((w.version, f"past of {version}", read, past))
    assert w.rows("SELECT * FROM found('pump')") == [["red pump"]]
    finish(not wrong, f"expected what the home has, got {len(wrong)} others: {wrong[:4]}")
