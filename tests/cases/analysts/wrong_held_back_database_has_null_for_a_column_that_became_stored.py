"""Analysts get NULL for a stored column from a database that is held back where that column is virtual.

H21. The query must be refused while it would read that database. Other columns and databases are still answered, and
so is that one once it has been mended. One release may not make a virtual column stored, so this takes two.
"""

from harness import Failure, Rows, cluster, finish, until
from schemas_kit import rebuild

FIRST = "CREATE TABLE bills(id INTEGER PRIMARY KEY, net INT, size AS (net + 2))"
SECOND = "ALTER TABLE bills DROP COLUMN size; CREATE UNIQUE INDEX one_net ON bills(net)"
STORED = "(id INTEGER PRIMARY KEY, net INT, size AS (net * 10) STORED)"
THIRD = rebuild("bills", STORED, "id, net") + "CREATE UNIQUE INDEX one_net ON bills(net)"
SIZES = "SELECT size FROM bills WHERE _db = '{}' ORDER BY id"

with cluster("--lakes", 1) as c:

    def ask(sql: str) -> Rows | str:
        try:
            return c.lake("shop", sql)
        except Failure as failure:
            return failure.message

    c.publish("shop", 1, FIRST)
    for db, net in ("acme", 7), ("bolt", 8):
        c.create(db, "shop")
        c.rows(db, f"INSERT INTO bills VALUES (1, 7), (2, {net})")
    c.publish("shop", 2, SECOND)
    c.publish("shop", 3, THIRD)
    assert until(lambda: ask(SIZES.format("bolt")) == [[70], [80]], 60), ask(SIZES.format("bolt"))
    is_refused = until(lambda: "held back at version 1" in ask(SIZES.format("acme")), 60)
    answer = ask(SIZES.format("acme"))
    assert ask("SELECT sum(net) FROM bills") == [[29]]
    c.cli("schema", "mend", "acme", "UPDATE bills SET net = 9 WHERE id = 2").check_returncode()
    assert until(lambda: ask(SIZES.format("acme")) == [[70], [90]], 60), ask(SIZES.format("acme"))
    finish(is_refused, f"analysts got {answer}")
