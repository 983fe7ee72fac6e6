"""While an upgrade is put off, a write is taken that gives other rows than it would after it, or makes it fail."""

# The small buffer only makes "large" mean 8 MiB.

from harness import Failure, finish
from known_kit import regions
from nodes import find, kill, start

FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
INSERT INTO photos(seen, body) SELECT 0, hex(randomblob(1000)) FROM n"""
FIRST = """CREATE TABLE photos(id INTEGER PRIMARY KEY, seen INTEGER, body TEXT, caption TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT DEFAULT 'old', title TEXT);
CREATE TABLE visits(at); CREATE TABLE total(n);
CREATE TRIGGER counts AFTER INSERT ON visits BEGIN UPDATE total SET n = n + 1; END;
CREATE TABLE teams(id INTEGER PRIMARY KEY); INSERT INTO teams VALUES (1);
CREATE TABLE staff(team INTEGER REFERENCES teams(id) ON DELETE CASCADE); INSERT INTO staff VALUES (1);
CREATE TABLE spans(low, high, label, CHECK (low <= high)); INSERT INTO spans VALUES (0, 10, '');
CREATE TABLE parts(code TEXT UNIQUE); INSERT INTO parts VALUES ('7');
CREATE TABLE tags(name TEXT); CREATE UNIQUE INDEX one_tag ON tags(name); INSERT INTO tags VALUES ('a');
CREATE TABLE prices(cost TEXT NOT NULL);"""
SECOND = """UPDATE photos SET seen = 1;
ALTER TABLE jobs ALTER COLUMN state TO state TEXT DEFAULT 'new';
DROP TRIGGER counts;
ALTER TABLE staff ALTER COLUMN team TO team INTEGER;
UPDATE spans SET low = low + 5;
ALTER TABLE parts ALTER COLUMN code TO code INTEGER UNIQUE;
ALTER TABLE tags ALTER COLUMN name TO name TEXT COLLATE NOCASE;
ALTER TABLE prices ALTER COLUMN cost TO cost INTEGER NOT NULL;"""
COMMUTING = [
    "UPDATE photos SET caption = 'Pump' WHERE id = 1",
    "UPDATE jobs SET title = 'Survey'",
    "UPDATE spans SET label = 'Week'",
    "INSERT INTO prices VALUES ('007')",
    "CREATE TABLE drafts(body, size AS (length(body)))",
    "CREATE TABLE captions AS SELECT caption FROM photos WHERE id = 1",
]
OTHERS = [
    "UPDATE photos SET seen = 5 WHERE id = 1",
    "CREATE TABLE unseen AS SELECT id FROM photos WHERE NOT seen AND id < 3",
    "INSERT INTO jobs(id) VALUES (1)",
    "INSERT INTO visits VALUES (1)",
    "DELETE FROM teams",
    "INSERT INTO parts VALUES ('007')",
    "INSERT INTO tags VALUES ('A')",
    "UPDATE spans SET high = 2",
]

with regions(1, "--buffer", "32MiB") as c:
    c.publish("field", 1, FIRST)
    c.create("acme", "field")
    for _ in range(9):
        c.rows("acme", FILL)
        c.lake("field", "SELECT 1")
    store = find(c, "store")
    kill(store)
    c.publish("field", 2, SECOND)
    for sql in COMMUTING:
        c.rows("acme/schema/1", sql, patience=60)
    taken = []
    for sql in OTHERS:
        try:
            c.rows("acme/schema/1", sql, patience=0)
            taken.append(sql)
        except Failure as failure:
            assert failure.code == "UNAVAILABLE", failure
    if taken:
        finish(False, f"expected each to wait for the upgrade, but these were taken: {taken}")
    start(c, store)
    rows = c.rows("acme/schema/2", "SELECT count(*) FROM photos WHERE seen = 1", patience=90)
    finish(rows == [[18_000]], f"expected 18000 upgraded rows, got {rows}")
