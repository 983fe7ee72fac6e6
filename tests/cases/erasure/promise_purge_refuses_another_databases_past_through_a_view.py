"""Once an erased database's bytes have gone, an earlier query of another database's view is refused.

ER2. The types of the view's columns came from the erased rows too. With --control, nothing is erased.
"""

from erasure_kit import CONTROL, completes, erase, quickly
from harness import Failure, cluster, finish, now

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, cents INTEGER);
CREATE VIEW priced AS SELECT id, cents + 1 AS price FROM jobs;"""

with cluster(*quickly()) as c:
    c.publish("field", 1, SCHEMA)
    for db in ["acme", "zenith"]:
        c.create(db, "field")
        c.rows(db, "INSERT INTO jobs VALUES (1, 5)")
    before = now()
    c.lake("field", "SELECT 1", before)
    if not CONTROL:
        erase(c, "acme")
        assert completes(c, "acme")
    try:
        rows = c.lake("field", "SELECT price FROM priced WHERE _db = 'zenith'", before)
    except Failure as failure:
        finish(False, f"the query gets {failure.code}")
    finish(rows == [[6]], f"the query gives {rows}")
