"""While an upgrade is put off, a write is taken whose trigger or foreign key compares a column that it retypes."""

# The small buffer only makes "large" mean 8 MiB.

from harness import Failure, finish
from known_kit import regions
from nodes import find, kill, start

FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
INSERT INTO photos(seen, body) SELECT 0, hex(randomblob(1000)) FROM n"""
FIRST = """CREATE TABLE photos(id INTEGER PRIMARY KEY, seen INTEGER, body TEXT);
CREATE TABLE levels(level TEXT); INSERT INTO levels VALUES ('10');
CREATE TABLE checks(at); CREATE TABLE alarms(level); CREATE TABLE visits(at);
CREATE TRIGGER warns AFTER INSERT ON checks BEGIN
    INSERT INTO alarms SELECT level FROM levels WHERE level > 9; END;
CREATE TRIGGER notes AFTER INSERT ON visits BEGIN INSERT INTO alarms VALUES (NULL); END;
CREATE TABLE tags(name TEXT);
CREATE TRIGGER flags AFTER INSERT ON tags WHEN new.name = 'urgent' BEGIN
    INSERT INTO alarms VALUES (0); END;
CREATE TABLE parts(code TEXT PRIMARY KEY); INSERT INTO parts VALUES ('007');
CREATE TABLE orders(part TEXT REFERENCES parts, note); INSERT INTO orders VALUES (NULL, '');
CREATE TABLE teams(id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE UNIQUE, size TEXT);
INSERT INTO teams VALUES (1, 'a', '2');
CREATE TABLE staff(team TEXT REFERENCES teams(name)); CREATE TABLE desks(team REFERENCES teams(id));"""
SECOND = """UPDATE photos SET seen = 1;
ALTER TABLE levels ALTER COLUMN level TO level INTEGER;
ALTER TABLE tags ALTER COLUMN name TO name TEXT COLLATE NOCASE;
ALTER TABLE parts ALTER COLUMN code TO code INT PRIMARY KEY;
ALTER TABLE teams ALTER COLUMN name TO name TEXT UNIQUE;"""
COMMUTING = [
    "INSERT INTO visits VALUES (1)",
    "UPDATE orders SET note = 'Soon'",
    "INSERT INTO desks VALUES (1)",
]
OTHERS = [
    "INSERT INTO checks VALUES (1)",
    "INSERT INTO tags VALUES ('URGENT')",
    "INSERT INTO orders(part) VALUES ('007')",
    "INSERT INTO staff VALUES ('A')",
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
    rows = c.rows("acme/schema/2", "SELECT count(*) FROM alarms", patience=90)
    finish(rows == [[1]], f"expected only the visit's alarm after the upgrade, got {rows}")
