"""What a delete's trigger adds to an R-tree or a contentless full-text index is held to no cap."""

from contextlib import suppress

from harness import Failure, cluster, finish

CAP = 100_000
TABLES = {
    "plain": "CREATE TABLE big(body)",
    "rtree": "CREATE VIRTUAL TABLE big USING rtree(id, low, high, +body)",
    "fts": "CREATE VIRTUAL TABLE big USING fts5(body, content='')",
}
TRIGGER = """CREATE TRIGGER fill AFTER DELETE ON t BEGIN INSERT INTO big(body) SELECT * FROM (
    WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5000)
    SELECT hex(randomblob(100)) FROM n); END"""

with cluster() as c:
    passed = []
    for db, table in TABLES.items():
        c.create(db)
        c.manage("PATCH", f"databases/{db}", {"max_bytes": CAP})
        for sql in (table, "CREATE TABLE t AS SELECT 1 AS v", TRIGGER):
            c.rows(db, sql)
        with suppress(Failure):
            c.rows(db, "DELETE FROM t")
        if c.manage("GET", f"databases/{db}")["size_bytes"] > 2 * CAP:
            passed.append(db)
    finish(not passed, f"these are past twice their cap: {passed}")
