"""`--undo-upgrade` writes one row's old value into another, if a later, withdrawn release rebuilt the table.

Version 2 wrongly marks every part as priced 0. Version 3 rebuilds the table, which has no key, and so numbers its
rows anew. It is staged and withdrawn. Undoing version 2 then pairs rows by their old rowids, gives parts their
neighbours' prices, and reports them as put back.

Promise: ST7, and docs/schema-changes.md: the undo "puts back the cells and rows that version 7 changed".

Cause: `Later::read` in crates/history/src/routes/restore/undo/later.rs sets `is_unsteady` from
`App::changing_rows`, which leaves out a withdrawn version even for a database that ran it.

With --control version 3 is released to all instead. A refusal passes, and so does a price that is left as it is.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

PRICES = {"anchor": 100, "bolt": 200, "clamp": 300, "drill": 400}
REBUILD = """CREATE TABLE new_parts(name TEXT NOT NULL, price INTEGER);
INSERT INTO new_parts(name, price) SELECT name, price FROM parts;
DROP TABLE parts; ALTER TABLE new_parts RENAME TO parts;"""

with cluster() as c:
    shop = Shop(c, "CREATE TABLE parts(name TEXT, price INTEGER)", "acme")
    shop.write("acme", *(f"INSERT INTO parts VALUES {row}" for row in PRICES.items()))
    shop.write("acme", "DELETE FROM parts WHERE name = 'anchor'")
    shop.publish("UPDATE parts SET price = price / 1000")
    assert shop.upgrades("acme")
    shop.publish(REBUILD, ["acme"])
    assert shop.upgrades("acme")
    if IS_CONTROL:
        shop.steer(percent=100)
    else:
        shop.withdraw()
    assert shop.upgrades("acme")
    done = c.cli("db", "restore", "acme", "--undo-upgrade", 2)
    assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
    rows = c.rows("acme", "SELECT name, price FROM parts")
finish(
    all(price in (0, PRICES[name]) for name, price in rows),
    f"the prices were {PRICES}, and after the undo they are {rows}",
)
