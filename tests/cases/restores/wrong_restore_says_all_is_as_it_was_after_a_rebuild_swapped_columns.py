"""After a rebuild whose `SELECT *` swapped two columns, a restore says "already as it was then", and no tool puts them back.

This is the classic slip in a hand-written rebuild: the new table lists phone before name. Clients then read names
as phones. A restore to before it replays the swap and names no release. `--without-release` and `--undo-upgrade`
both succeed with "nothing to put back".

Promise: C2, C5 and ST7. docs/support.md: with `--without-release`, a release "changes the schema, but none of the
rows".

Cause: publishing takes the copy for two renames, and restores and undos compare only by column id.
`Namesake::all_in` in crates/history/src/namesakes.rs looks only at new ids, not at names that changed hands.

With --control an UPDATE makes the same swap. A refusal of the restores passes.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

REBUILD: str = """CREATE TABLE next(id INTEGER PRIMARY KEY, phone TEXT, name TEXT);
INSERT INTO next SELECT * FROM customers;
DROP TABLE customers; ALTER TABLE next RENAME TO customers;"""
SCHEMA: str = "CREATE TABLE customers(id INTEGER PRIMARY KEY, name TEXT, phone TEXT);"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO customers VALUES (1, 'Ann', '555 01')")
    before = moment()
    shop.publish_or_pass(
        "UPDATE customers SET name = phone, phone = name;" if IS_CONTROL else REBUILD
    )
    assert shop.upgrades("acme")
    tries = [c.cli("db", "restore", "acme", before, *it) for it in ([], ["--without-release", "2"])]
    rows: Rows = c.rows("acme", "SELECT name FROM customers")
said: list[str] = [" ".join(it.stdout.split()) for it in tries]
is_refused: bool = all("CONFLICT" in it.stderr for it in tries)
finish(rows == [["Ann"]] or is_refused, f"the restores said {said}, and Ann's name is {rows}")
