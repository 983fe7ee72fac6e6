"""In a healthy cluster a release rewrites and deletes rows that were written after it had returned."""

# apps.md: /db/acme/ is "the live database, under its app's newest version". schema-changes.md: "each
# database upgrades on its next write". The changelog: "No write gets ahead of a release's upgrade".
# But a large upgrade that only waits for a neighbour's is listed as failed, so a client that names no
# version reads the old rows and writes beneath the migration, with no error. In the control acme has no
# large neighbour. The small buffer only makes "large" mean 16 MiB.

import sys
import time

from harness import Failure, finish
from known_kit import regions
from stress_kit import group_mates

V1 = """CREATE TABLE photos(id INTEGER PRIMARY KEY, seen INTEGER, body TEXT);
CREATE TABLE bills(id INTEGER PRIMARY KEY, price INTEGER, state TEXT);"""
V2 = """UPDATE photos SET seen = 1; UPDATE bills SET price = price * 100;
DELETE FROM bills WHERE state = 'draft';"""
FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
INSERT INTO photos(seen, body) SELECT 0, hex(randomblob(1000)) FROM n"""

with regions(1, "--buffer", "64MiB") as c:
    c.publish("field", 1, V1)
    c.create("acme", "field")
    dbs = ["acme"] + ([] if "--control" in sys.argv else group_mates(c, "acme", "field", 2))
    for db in dbs:
        for _ in range(5):
            c.rows(db, FILL)
        c.rows(db, "INSERT INTO bills VALUES (1, 7, 'sent')")
        c.lake("field", "SELECT count(*) FROM bills")
    time.sleep(2)
    assert c.cli("status").returncode == 0

    c.publish("field", 2, V2)  # prices are in cents from now on
    for db in reversed(dbs):
        c.rows(db, "INSERT INTO bills VALUES (2, 500, 'sent'), (3, 900, 'draft')")

    def bills(db: str) -> object:
        try:
            return c.rows(f"{db}/schema/2", "SELECT * FROM bills", patience=60)
        except Failure as failure:
            return str(failure)

    want = [[1, 700, "sent"], [2, 500, "sent"], [3, 900, "draft"]]
    got = {db: bills(db) for db in dbs}
    finish(all(it == want for it in got.values()), f"expected {want} in each, got {got}")
