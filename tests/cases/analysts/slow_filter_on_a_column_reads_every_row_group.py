"""A filter on a user's column decodes every row, although the files' statistics rule most out.

Each filter must give what SQLite gives at home. Some must also scan few of the rows.
"""

from harness import cluster
from nodes import find
from stress_kit import metric
from wide_kit import count_to

ROWS = 200_000
TABLE = (
    "CREATE TABLE t(id INTEGER PRIMARY KEY, n INTEGER, x REAL, day TEXT, word TEXT COLLATE NOCASE)"
)
FILL = count_to(ROWS) + (
    "INSERT INTO t SELECT i, i, i / 4.0, printf('d%07d', i), printf('W%07d', i) FROM n"
)
NARROW = (
    "n = 150000",
    "n > 199990",
    "10 >= n",
    "n BETWEEN 70000 AND 70010",
    "n IN (1, 2, 3, 4, 5, 199999)",
    "n = 7 OR day = 'd0199999'",
    "n = 100000",
    "x < 2.5",
    "day >= 'd0199990' AND n % 2 = 0",
)
OTHERS = (
    "word = 'w0000007'",
    "word > 'w0199990'",
    "n = '150000'",
    "n < 2.5",
    "n NOT IN (1, 2, 3, 4, 5)",
    "n = 7 OR n % 50000 = 0",
    "n IS NULL",
    "added = 5",
    "added = 6",
)


def scanned() -> float:
    return metric(find(c, "lake")[0], "tidewater_query_scanned_rows_total")


with cluster() as c:
    c.publish("app", 1, TABLE)
    c.create("one", "app")
    c.rows("one", FILL)
    c.lake("app", "SELECT 1")
    c.manage("POST", "lake/compact", {})
    # The old image of this row passes `n = 100000`, and lies in another file than the new one.
    c.rows("one", "UPDATE t SET n = NULL WHERE id = 100000")
    c.publish("app", 2, "ALTER TABLE t ADD COLUMN added INTEGER DEFAULT 5")
    c.rows("one", "UPDATE t SET added = 6 WHERE id = 9")
    for condition in NARROW + OTHERS:
        sql = f"SELECT count(*), sum(id) FROM t WHERE {condition}"
        before, found = scanned(), c.lake("app", sql)
        assert found == c.rows("one", sql), (condition, found)
        rows = scanned() - before
        print(f"{condition}: {rows:.0f} rows scanned")
        assert condition in OTHERS or rows < ROWS / 3, f"{condition} scanned {rows} rows"
