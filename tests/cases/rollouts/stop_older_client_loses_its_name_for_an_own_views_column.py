"""After a column is renamed and later dropped, an own view's column changes its name for a live older client.

Version 1 has jobs.price, and an own view `SELECT title, price FROM jobs`. Version 2 renames price to cost, and
version 1 still reads `price` from the view. Version 3 drops cost. Version 1's `SELECT price FROM report` now fails
with "no such column". In a database that takes both versions at once, it is version 2's `SELECT cost` that fails.

Promise: V1, V7, and docs/schema-changes.md: older clients "keep the old name", "still read and write" a dropped
column, and "own objects follow the app's renames".

Cause: `results::named` in crates/schema/src/own/results.rs stores `AS "cost"`, the name at the upgrade, in the view's
text. No lens renames an alias, so every version gets that name.

With --control version 3 drops another column.
"""

from harness import Failure, Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:

    def read(db: str, version: int) -> Rows | str:
        column = "price" if version == 1 else "cost"
        try:
            return c.rows(f"{db}/schema/{version}", f"SELECT {column} FROM report")
        except Failure as failure:
            return str(failure)

    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title, price, note)", "busy", "idle")
    for name in ("busy", "idle"):
        shop.write(
            name,
            "INSERT INTO jobs VALUES (1, 'Fix pump', 500, '')",
            "CREATE VIEW report AS SELECT title, price FROM jobs",
        )
    shop.publish("ALTER TABLE jobs RENAME COLUMN price TO cost")
    shop.write("busy", "UPDATE jobs SET title = 'Fit pump'")
    assert read("busy", 1) == read("busy", 2) == [[500]]
    shop.publish(f"ALTER TABLE jobs DROP COLUMN {'note' if IS_CONTROL else 'cost'}")
    for name in ("busy", "idle"):
        shop.write(name, "UPDATE jobs SET title = 'Fit valve'")
    got = {f"{db}/schema/{v}": read(db, v) for db in ("busy", "idle") for v in (1, 2)}
finish(all(it == [[500]] for it in got.values()), f"the live versions read {got}")
