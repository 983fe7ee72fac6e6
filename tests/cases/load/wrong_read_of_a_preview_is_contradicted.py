"""While an upgrade is put off in an outage, a read of the new version is contradicted by a later read."""

# No statement of the migration shows a computed default, and no read's program shows the content of a
# full-text table, a rowid or a counter. Each read may be refused, but not answered in two ways.

import time

from harness import Cluster, Failure, Rows, finish
from known_kit import regions
from nodes import find, kill

FIRST = """CREATE TABLE photos(id INTEGER PRIMARY KEY, seen INTEGER, body TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, n); INSERT INTO jobs VALUES (20, 1);
CREATE TABLE sites(id INTEGER PRIMARY KEY); INSERT INTO sites VALUES (1);
CREATE TABLE notes(id INTEGER PRIMARY KEY, s); INSERT INTO notes VALUES (1, 'old');
CREATE VIRTUAL TABLE search USING fts5(s, content=notes, content_rowid=id);
CREATE TABLE tags(tag); INSERT INTO tags VALUES ('a');
CREATE TABLE bills(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO bills VALUES (1);"""
SECOND = """UPDATE photos SET seen = 1;
UPDATE notes SET s = 'new';
UPDATE tags SET rowid = rowid + 100;
INSERT INTO bills DEFAULT VALUES;
ALTER TABLE jobs ADD at TEXT DEFAULT CURRENT_TIMESTAMP;
ALTER TABLE jobs ADD secret DEFAULT (random());
CREATE TABLE new_sites(id INTEGER PRIMARY KEY, at TEXT DEFAULT CURRENT_TIMESTAMP);
INSERT INTO new_sites(id) SELECT id FROM sites;
DROP TABLE sites;
ALTER TABLE new_sites RENAME TO sites;"""
FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500)
INSERT INTO photos(seen, body) SELECT 0, hex(randomblob(1000)) FROM n"""
# Each with the version that reads it afterwards.
READS = {
    "SELECT at FROM jobs WHERE id = 20": 2,
    "SELECT secret FROM jobs WHERE id = 20": 2,
    "SELECT at FROM sites": 2,
    "SELECT s FROM search WHERE rowid = 1": 1,
    "SELECT rowid FROM tags": 1,
    "SELECT seq FROM sqlite_sequence WHERE name = 'bills'": 1,
}


def read(c: Cluster, version: int, sql: str) -> Rows | None:
    try:
        return c.rows(f"acme/schema/{version}", sql, patience=0)
    except Failure as failure:
        if failure.code != "UNAVAILABLE":
            raise
        return None


with regions(1, "--buffer", "8MiB") as c:
    c.publish("field", 1, FIRST)
    c.create("acme", "field")
    for _ in range(9):
        c.rows("acme", FILL)
        c.lake("field", "SELECT 1")
    kill(find(c, "store"))
    c.publish("field", 2, SECOND)
    c.rows("acme/schema/2", "SELECT count(*) FROM photos", patience=60)
    first = {sql: read(c, 2, sql) for sql in READS}
    time.sleep(1.1)  # for the upgrade's clock to move
    c.rows("acme/schema/1", "INSERT INTO jobs VALUES (10, 2)")
    if (rows := c.rows("acme/schema/2", "SELECT sum(n) FROM jobs")) != [[3]]:
        finish(False, f"the older client's write is not seen: {rows}")
    wrong = [
        f"{sql} gave {first[sql]} and then {later}"
        for sql, version in READS.items()
        if first[sql] is not None and (later := read(c, version, sql)) != first[sql]
    ]
    finish(not wrong, "; ".join(wrong) or "no read was contradicted")
