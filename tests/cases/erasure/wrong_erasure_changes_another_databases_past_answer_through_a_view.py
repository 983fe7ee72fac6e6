"""After one database is erased, a query of another at the same snapshot silently gives another answer.

P5 and ER2: a query at a snapshot keeps its answer, or is refused.

With --control, nothing is erased.
"""

from erasure_kit import CONTROL, erase
from harness import Failure, cluster, finish

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, data TEXT, hours AS (data->>'hours'));
CREATE VIEW coded AS SELECT id, data->>'code' AS code, data->>'hours' AS hours FROM jobs;"""
QUERIES = [
    "SELECT sum(hours / 2) FROM jobs WHERE _db = 'zenith'",
    "SELECT id FROM coded WHERE _db = 'zenith' AND hours / 2 > 2 ORDER BY id",
    "SELECT max(code) FROM coded WHERE _db = 'zenith'",
    "SELECT id FROM coded WHERE _db = 'zenith' ORDER BY code LIMIT 1",
]

with cluster() as c:

    def answer(sql: str) -> object:
        try:
            return c.lake("field", sql, snapshot)
        except Failure as failure:
            return failure.code

    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.create("zenith", "field")
    for db, hours, code in [("acme", 1.5, "'A7'"), ("zenith", 5, 9), ("zenith", 7, 10)]:
        c.rows(db, f"INSERT INTO jobs(data) VALUES (json_object('hours', {hours}, 'code', {code}))")
    c.lake("field", "SELECT 1")
    snapshot = c.manage("GET", "lake")["snapshot"]
    before = list(map(answer, QUERIES))
    if not CONTROL:
        erase(c, "acme")
    changed = [
        f"{sql} gave {old} and now gives {new}"
        for sql, old, new in zip(QUERIES, before, map(answer, QUERIES), strict=True)
        if new not in (old, "ERASED")
    ]
    finish(not changed, f"at snapshot {snapshot}: " + ("; ".join(changed) or "no answer changed"))
