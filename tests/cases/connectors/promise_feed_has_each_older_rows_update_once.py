"""Across added defaults, the feed has one update for each older row, the same in any piece of it."""

# H3. A backfill's own change stands for its row's update, and an idle database that sleeps through
# two releases of a table is upgraded too. Compaction changes nothing.

from itertools import pairwise

from harness import Json, Rows, cluster, finish, until

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, n);
    CREATE TABLE tags(id TEXT PRIMARY KEY, n) WITHOUT ROWID;
    CREATE TABLE vans(id INTEGER PRIMARY KEY, n);"""
FILL = """WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {})
    INSERT INTO {}(id, n) SELECT i, 0 FROM s"""
TABLES = ("jobs", "tags", "vans")
SIZES = {"large": 20_000, "empty": 0} | {f"small{number}": 3 for number in range(20)}

with cluster("--lakes", 1) as c:

    def ask(sql: str, at: int | None = None) -> Json:
        return c.manage("POST", "lake/query", {"app": "field", "sql": sql, "at": at})

    def newest() -> int:
        c.lake("field", "SELECT 1")
        return int(ask("SELECT 1")["snapshot"])

    def changes(table: str, after: int, at: int) -> Rows:
        columns = "_db, _lsn, _seq, _op, id, n, _snapshot, _time, _schema_version"
        sql = f"SELECT {columns} FROM history.{table} WHERE _snapshot > {after}"
        return sorted(ask(sql, at)["rows"])

    def release(version: int, sql: str) -> None:
        c.publish("field", version, sql)
        count = f"SELECT count(DISTINCT _db) FROM history.jobs WHERE _schema_version = {version}"
        assert until(lambda: c.lake("field", count) == [[len(SIZES) - 1]], 60)
        cuts.append(newest())

    c.publish("field", 1, SCHEMA)
    for db, size in SIZES.items():
        c.create(db, "field")
        for table in TABLES if size else ():
            c.rows(db, FILL.format(size, table))
    c.rows("large", "DELETE FROM jobs WHERE id = 2")
    c.manage("POST", "lake/compact", {})
    cuts = [0, newest()]
    add = "ALTER TABLE jobs ADD {0} DEFAULT 7; ALTER TABLE tags ADD {0} DEFAULT 7;"
    release(2, add.format("a") + "UPDATE jobs SET n = 1, a = 8 WHERE id = 1;")
    c.rows("large", "UPDATE tags SET n = 2 WHERE id = '3'")
    c.rows("large", "DELETE FROM jobs WHERE id = 3")
    release(3, add.format("b") + "ALTER TABLE tags DROP a;")
    c.create("late", "field")
    c.rows("late", "INSERT INTO jobs(id, n) VALUES (1, 0)")
    cuts.append(newest())

    pieces = {
        table: sorted(row for cut in pairwise(cuts) for row in changes(table, *cut))
        for table in TABLES
    }
    rows = sum(SIZES.values())
    updates = [sum(row[3] == "update" for row in pieces[table]) for table in TABLES]
    assert updates == [(rows - 1) + (rows - 2), 2 * rows + 1, 0], updates
    for table in TABLES:
        assert len({tuple(row[:3]) for row in pieces[table]}) == len(pieces[table]), table
        last = {(row[0], row[4]): row for row in pieces[table]}.values()
        copy = sorted([row[0], row[4], row[5]] for row in last if row[3] != "delete")
        assert copy == sorted(c.lake("field", f"SELECT _db, id, n FROM {table}")), table
    backfilled = "SELECT a, b FROM history.jobs WHERE _db = 'small7' AND id < 3 ORDER BY _lsn, id"
    assert c.lake("field", backfilled) == [[7, 7], [7, 7], [8, 7], [7, 7], [8, 7], [7, 7]]

    for _ in range(2):
        for table in TABLES:
            assert changes(table, 0, cuts[-1]) == pieces[table], table
        time = min(row[7] for row in pieces["jobs"] if row[0] == "large" and row[8] == 3)
        counts = (
            f"""SELECT count(*) FROM history.jobs WHERE _db = 'large' AND _time {{}} '{time}'"""
        )
        assert [c.lake("field", counts.format(it)) for it in (">=", ">")] == [[[19_998]], [[0]]]
        c.manage("POST", "lake/compact", {})
    finish(True, "each older row has one update for each upgrade")
