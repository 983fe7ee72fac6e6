"""Retyping the key of a WITHOUT ROWID table with a stored column takes quadratic time."""

import sys

from harness import Failure, cluster, finish

KIND = "VIRTUAL" if "--control" in sys.argv else "STORED"
TABLE = (
    f"CREATE TABLE parts(code TEXT PRIMARY KEY, price, gross AS (price * 2) {KIND}) WITHOUT ROWID;"
)
FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50000)
INSERT INTO parts(code, price) SELECT i, i FROM n"""

with cluster("--lakes", 1) as c:
    c.publish("shop", 1, TABLE)
    c.create("acme", "shop")
    c.rows("acme", FILL)
    c.publish("shop", 2, "ALTER TABLE parts ALTER COLUMN code TO code INTEGER PRIMARY KEY;")
    try:
        got = c.rows("acme/schema/2", "SELECT count(*) FROM parts", patience=150)
    except Failure as failure:
        got = str(failure)
    finish(got == [[50000]], f"expected 50000 rows, got {got}")
