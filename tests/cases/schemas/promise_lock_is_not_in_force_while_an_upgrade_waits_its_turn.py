"""After a locking release has returned, a database whose upgrade only waits takes writes that break it."""

# P7. Version 2 makes `price` an INTEGER, adds a unique index, locks the app and retires version 1. A
# database that waits for a neighbour's large upgrade is treated as failed, so a client that names no
# version writes as the retired version 1: text in `price`, and a duplicate, after which the database
# can never upgrade and no live version can read it. In the control acme has no large neighbour.

import sys
import time

from harness import Failure, finish
from known_kit import regions
from stress_kit import group_mates

V1 = """CREATE TABLE photos(id INTEGER PRIMARY KEY, seen INTEGER, body TEXT);
CREATE TABLE bills(id INTEGER PRIMARY KEY, number INTEGER, price TEXT);"""
V2 = """UPDATE photos SET seen = 1; ALTER TABLE bills ALTER COLUMN price TO price INTEGER;
CREATE UNIQUE INDEX one_number ON bills(number);"""
FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
INSERT INTO photos(seen, body) SELECT 0, hex(randomblob(1000)) FROM n"""
BREACHES = ["INSERT INTO bills VALUES (2, 2, 'about ten')", "INSERT INTO bills VALUES (3, 1, 5)"]

with regions(1, "--buffer", "64MiB") as c:
    c.publish("field", 1, V1)
    c.create("acme", "field")
    dbs = ["acme"] + ([] if "--control" in sys.argv else group_mates(c, "acme", "field", 2))
    for db in dbs:
        for _ in range(5):
            c.rows(db, FILL)
        c.rows(db, "INSERT INTO bills VALUES (1, 1, 7)")
        c.lake("field", "SELECT count(*) FROM bills")
    time.sleep(2)
    assert c.cli("status").returncode == 0

    c.manage("PUT", "apps/field/versions/2", {"sql": V2, "locked": True, "retire_before": 2})
    wrong = []
    for db in reversed(dbs):
        for sql in BREACHES:
            try:
                c.rows(db, sql)
                wrong.append(f"{db} took {sql}")
            except Failure as failure:
                assert failure.code in ("SCHEMA_LOCKED", "SQLITE_CONSTRAINT"), failure
    time.sleep(10)
    for db in dbs:
        try:
            c.rows(f"{db}/schema/2", "SELECT * FROM bills", patience=60)
        except Failure as failure:
            wrong.append(f"{db} now says {failure}")
    finish(not wrong, "\n".join(wrong) or "every breach was refused")
