"""A release runs out of time on a table with a stored column, and a key in another collation."""

# V3, V5, R2. A rewrite of such a table compares its old and new rows. If the PRIMARY KEY clause has
# another collation than the column, no index served that, and the upgrade ran out of time. In the
# control the column has the key's collation.

import sys

from harness import Failure, cluster, finish

COLLATE = "COLLATE NOCASE" if "--control" in sys.argv else ""
TABLE = f"""CREATE TABLE parts(code TEXT {COLLATE}, price, note, gross AS (price * 2) STORED,
PRIMARY KEY (code COLLATE NOCASE)) WITHOUT ROWID;"""
FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000)
INSERT INTO parts(code, price) SELECT 'p' || i, i FROM n"""

with cluster("--lakes", 1) as c:
    c.publish("shop", 1, TABLE)
    c.publish("shop", 2, "ALTER TABLE parts ADD COLUMN unit DEFAULT 'kg';")
    c.create("acme", "shop")
    c.rows("acme", FILL)
    c.publish("shop", 3, "ALTER TABLE parts ALTER COLUMN unit TO unit DEFAULT 'g';")
    try:
        got = c.rows("acme/schema/3", "SELECT count(*) FROM parts", patience=150)
    except Failure as failure:
        got = str(failure)
    finish(got == [[100000]], f"expected 100000 rows, got {got}")
