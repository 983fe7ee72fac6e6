"""A column has its declared type, and a value that doesn't fit refuses only the queries that use it.

Promise P6. Each query runs at one snapshot, before and after compaction. It must give the rows that
are listed, or be refused with all of the words that are listed.
"""

from harness import Failure, Rows, cluster, finish
from nodes import ask_lake

SCHEMA = """
CREATE TABLE bills(id INTEGER PRIMARY KEY, client TEXT, amount DECIMAL(12,2), n INTEGER, paid BOOLEAN,
                   due DATE, half DECIMAL(12,3) AS (amount / 2.0));
CREATE TABLE clients(code TEXT PRIMARY KEY, kind TEXT, credit decimal, since datetime) WITHOUT ROWID;
CREATE TABLE visits(tool, at DATETIME);
CREATE TABLE shifts(id INTEGER PRIMARY KEY, began integer, ended TIMESTAMP, day DATE);
CREATE TABLE parts(id INTEGER PRIMARY KEY, cost TEXT, sold TEXT);
CREATE VIEW open_bills AS SELECT id, amount, due FROM bills WHERE paid = 0;
CREATE VIEW starts AS SELECT began, day, tool FROM shifts, visits WHERE tool = 'prisma';
CREATE VIEW moments AS SELECT day FROM shifts UNION ALL SELECT began FROM shifts;
"""
WRITES = {
    "acme": [
        "INSERT INTO bills VALUES (1, 'a', 19.99, 1, 1, '2027-01-05'), (2, 'b', 20, 2, 0, '2027-01-06')",
        "INSERT INTO clients VALUES ('a', 'shop', 0.1, '2026-01-01'), ('b', 'farm', 0.2, 'soon')",
        """INSERT INTO visits VALUES ('sqlite', '2027-01-05 14:03:00'),
           ('sqlalchemy', '2027-01-05 14:03:00.000000'), ('prisma', 1799157780000),
           ('prisma with an adapter', '2027-01-05T14:03:00.000+00:00'),
           ('javascript', '2027-01-05T14:03:00.000Z'), ('berlin', '2027-01-05T15:03:00+01:00')""",
        "INSERT INTO shifts VALUES (1, 1799157780, julianday('2027-01-05 14:03'), 1799107200000)",
        "INSERT INTO parts VALUES (1, '007', '2027-01-05 14:03:00'), (2, 'free', 'never')",
    ],
    "bolt": [
        "INSERT INTO bills VALUES (1, 'a', 100.10 - 100, 3, 0, '2027-01-07')",
        "INSERT INTO bills VALUES (3, 'x', '', 1.5, 2, '2027-01-08 10:00'), (4, 'y', 1.005, 4, 1, NULL)",
        "INSERT INTO clients VALUES ('a', 'shop', 7, NULL)",
    ],
}
SECOND = """
PRAGMA time_unit = 'milliseconds';
PRAGMA time_unit = 'shifts.began seconds';
PRAGMA time_unit = 'shifts.ended julian_days';
ALTER TABLE parts ALTER COLUMN cost TO cost INTEGER;
ALTER TABLE parts ALTER COLUMN sold TO sold DATETIME;
"""
AT = "2027-01-05T14:03:00"
STRAY = ("amount", "id = 3", "bolt", "''", "as_written(amount)")
JOINED = "bills b JOIN clients c ON b._db = c._db AND b.client = c.code"
Expected = Rows | tuple[str, ...]

BEFORE_THE_UNIT: dict[str, Expected] = {
    "SELECT max(at) FROM visits": ("_rowid = 3", "acme", "1799157780000", "PRAGMA time_unit"),
    "SELECT DISTINCT at FROM visits WHERE tool <> 'prisma'": [[AT]],
    "SELECT began FROM shifts": [[1799157780]],
}
AFTER_THE_UNIT: dict[str, Expected] = {
    # Times.
    "SELECT at, count(*) FROM visits GROUP BY 1": [[AT, 6]],
    "SELECT count(*) FROM visits WHERE at BETWEEN '2027-01-05T12:00:00Z' AND '2027-01-05T18:00:00Z'": [[6]],
    "SELECT count(*) FROM visits WHERE at = '2027-01-05T16:03:00+02:00'": [[6]],
    "SELECT began, ended, day FROM shifts": [[AT, AT, "2027-01-05"]],
    "SELECT due + 1, due - date '2027-01-01' FROM bills WHERE _db = 'acme' AND id = 1": [["2027-01-06", 4]],
    "SELECT began, day, tool FROM starts": [[AT, "2027-01-05", "prisma"]],
    "SELECT min(day) FROM moments": ("acme", "PRAGMA time_unit"),
    # Numbers.
    "SELECT sum(amount), sum(trunc(amount * 100)), sum(n), sum(paid) FROM bills WHERE id < 3": [[40.09, 4009, 6, 1]],
    "SELECT sum(credit) = 7.3 FROM clients": [[1]],
    "SELECT amount::text, half::text, paid::text FROM bills WHERE _db = 'acme' AND id = 2": [["20.00", "10.000", "false"]],
    # A query that uses a misfit.
    "SELECT sum(amount) FROM bills WHERE id <> 4": STRAY,
    "SELECT * FROM bills WHERE id = 3": STRAY,
    "SELECT id FROM bills WHERE amount > 5 AND id < 4": STRAY,
    "SELECT id FROM bills WHERE id = 3 ORDER BY amount": STRAY,
    "SELECT DISTINCT amount FROM bills WHERE id = 3": STRAY,
    "SELECT amount * 2 FROM bills WHERE id = 3": STRAY,
    "SELECT coalesce(amount, 0) FROM bills WHERE id = 3": STRAY,
    "SELECT amount IS NULL FROM bills WHERE id = 3": STRAY,
    "SELECT 1 UNION ALL SELECT amount FROM bills WHERE id = 3": STRAY,
    "SELECT 1 EXCEPT SELECT amount FROM bills WHERE id = 3": STRAY,
    "SELECT 1 WHERE 5 NOT IN (SELECT amount FROM bills WHERE id = 3)": STRAY,
    "SELECT (SELECT amount FROM bills WHERE id = 3)": STRAY,
    "SELECT sum(amount) OVER () FROM bills WHERE id < 4": STRAY,
    "SELECT unnest(ARRAY[amount]) FROM bills WHERE id = 3": STRAY,
    "SELECT count(*) FROM bills WHERE id < 4 GROUP BY ROLLUP (amount)": STRAY,
    "SELECT DISTINCT ON (_db) amount FROM bills WHERE id < 4 ORDER BY _db, id DESC": STRAY,
    "WITH RECURSIVE r(a) AS (SELECT amount FROM bills WHERE id = 3 UNION SELECT a FROM r) SELECT * FROM r": STRAY,
    "SELECT amount FROM history.bills WHERE id = 3": (*STRAY, "_lsn"),
    "SELECT amount FROM bills WHERE id = 4": ("id = 4", "1.005"),
    "SELECT sum(n) FROM bills": ("id = 3", "1.5"),
    "SELECT count(*) FROM bills WHERE paid": ("id = 3", "holds 2"),
    "SELECT max(due) FROM bills": ("id = 3", "'2027-01-08 10:00'"),
    "SELECT since FROM clients": ("code = 'b'", "acme", "'soon'"),
    "SELECT b.id FROM bills b JOIN shifts s ON b._db = s._db AND b.n = s.id WHERE s.id % 9 = 0": ("id = 3", "1.5"),
    "SELECT b.id FROM shifts s JOIN bills b ON b.n = s.id WHERE s.id % 9 = 0": ("id = 3", "1.5"),
    "SELECT 1 FROM (SELECT id FROM bills WHERE n > 0) b, shifts s WHERE s.id % 9 = 0": ("id = 3", "1.5"),
    # A query that doesn't.
    "SELECT count(*), max(client) FROM bills": [[5, "y"]],
    "SELECT sum(amount) FROM bills WHERE _db = 'acme'": [[39.99]],
    "SELECT id, amount FROM bills WHERE id < 3 AND amount > 5 ORDER BY id": [[1, 19.99], [2, 20]],
    "SELECT id, coalesce(amount, 0) FROM bills WHERE id = 2": [[2, 20]],
    "SELECT id FROM bills WHERE amount > 5 AND due < '2027-01-06' AND n = 1 AND id <> 3": [[1]],
    "SELECT id FROM bills WHERE id > 2 OR amount = 20 ORDER BY id": [[2], [3], [4]],
    "SELECT amount * 2 FROM bills ORDER BY id, _db LIMIT 2": [[39.98], [0.2]],
    "SELECT id, amount FROM bills WHERE _db = 'bolt' ORDER BY id LIMIT 1": [[1, 0.1]],
    "SELECT count(amount) FROM (SELECT * FROM bills LIMIT 1)": [[1]],
    "SELECT sum(CASE WHEN id < 3 THEN amount END), sum(amount) FILTER (WHERE id = 2) FROM bills": [[40.09, 20]],
    f"SELECT kind, sum(amount) FROM {JOINED} WHERE amount > 0 GROUP BY 1": [["farm", 20], ["shop", 20.09]],
    "SELECT (SELECT max(amount) FROM bills b WHERE b.client = c.code) FROM clients c WHERE code = 'b'": [[20]],
    "WITH b AS (SELECT * FROM bills WHERE amount > 5) SELECT count(*) FROM b WHERE _db = 'acme'": [[2]],
    "SELECT sum(amount) FROM (SELECT id, amount FROM bills UNION ALL SELECT 0, 1) WHERE id < 2": [[21.09]],
    "SELECT DISTINCT ON (_db) amount FROM bills ORDER BY _db, id": [[19.99], [0.1]],
    "SELECT amount, count(*), grouping(amount) FROM bills WHERE id = 2 GROUP BY ROLLUP (amount)": [[20, 1, 0], [None, 1, 1]],
    "SELECT due, sum(amount) FROM open_bills WHERE _db = 'bolt' GROUP BY 1": [["2027-01-07", 0.1]],
    # The ways to read one.
    "SELECT id, as_written(amount), typeof(amount) FROM bills WHERE NOT fits(amount)": [[3, "", "text"], [4, 1.005, "real"]],
    "SELECT sum(amount), count(*) FROM bills WHERE fits(amount)": [[40.09, 3]],
    "SELECT as_text(due), as_real(n), as_integer(paid) FROM bills WHERE id = 3": [["2027-01-08 10:00", 1.5, 2]],
    "SELECT as_written(at) FROM visits WHERE tool = 'prisma'": [[1799157780000]],
    "SELECT try_cast(amount AS double), try_cast(due AS timestamp) FROM bills WHERE id = 3": [[None, "2027-01-08T10:00:00"]],
    # A retyped column gives its values as written, and computes in its type.
    "SELECT cost, sold FROM parts": [["007", "2027-01-05 14:03:00"], ["free", "never"], [5, 1799157780000]],
    "SELECT sum(cost), max(cost + 1) FROM parts WHERE fits(cost)": [[12, 8]],
    "SELECT sum(cost) FROM parts": ("id = 2", "acme", "'free'"),
    "SELECT count(*) FROM parts WHERE id <> 2 AND sold > '2027-01-05T12:00:00Z'": [[2]],
    "SELECT max(sold) > '2027-01-05T12:00:00Z' FROM parts": ("id = 2", "acme", "'never'"),
    "SELECT max(sold) FROM parts WHERE fits(sold)": [[AT]],
}  # fmt: skip

with cluster("--lakes", 1) as c:
    faults: list[str] = []

    def newest() -> int:
        c.lake("field", "SELECT 1")
        return int(ask_lake(c, "field", "SELECT 1")["snapshot"])

    def check(queries: dict[str, Expected], snapshot: int) -> None:
        for sql, expected in queries.items():
            try:
                if (rows := c.lake("field", sql, snapshot)) != expected:
                    faults.append(f"{sql} gave {rows}")
            except Failure as failure:
                has_words = isinstance(expected, tuple) and all(
                    w in failure.message for w in expected
                )
                if not (has_words and failure.is_clear_refusal):
                    faults.append(f"{sql} got {failure}")

    c.publish("field", 1, SCHEMA)
    for db, writes in WRITES.items():
        c.create(db, "field")
        for write in writes:
            c.rows(db, write)
    first = newest()
    c.publish("field", 2, SECOND)
    c.rows("acme", "INSERT INTO parts VALUES (3, 5, 1799157780000)")
    second = newest()
    for _ in range(2):
        check(BEFORE_THE_UNIT, first)
        check(AFTER_THE_UNIT, second)
        c.manage("POST", "lake/compact")
    finish(not faults, "\n".join(dict.fromkeys(faults)) or "every query went by the declarations")
