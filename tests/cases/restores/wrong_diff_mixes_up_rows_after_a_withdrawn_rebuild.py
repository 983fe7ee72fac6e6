"""After a rebuild of a table with no key is withdrawn, diffs and row histories show updates that never happened.

One part was deleted, and none was updated. The diff says that 'anchor' became 'bolt', that 'bolt' became 'clamp'
and that 'clamp' was deleted. The history of 'bolt' says that it became 'clamp'.

Promise: H6, and docs/support.md: across a rebuild, a row with no key "goes by its values".

Cause: crates/history/src/routes/comparison.rs and renumbered.rs ask `App::renumbering`, which leaves out a
withdrawn version even for a database that ran it.

With --control the rebuild is released to all instead.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

REBUILD = """CREATE TABLE new_parts(name TEXT NOT NULL, price INTEGER);
INSERT INTO new_parts(name, price) SELECT name, price FROM parts;
DROP TABLE parts; ALTER TABLE new_parts RENAME TO parts;"""

with cluster() as c:
    shop = Shop(c, "CREATE TABLE parts(name TEXT, price INTEGER)", "acme")
    shop.write("acme", "INSERT INTO parts VALUES ('anchor', 1), ('bolt', 2), ('clamp', 3)")
    before = moment()
    shop.write("acme", "DELETE FROM parts WHERE name = 'anchor'")
    shop.publish(REBUILD, ["acme"])
    assert shop.upgrades("acme")
    if IS_CONTROL:
        shop.steer(percent=100)
    else:
        shop.withdraw()
    assert shop.upgrades("acme")
    said = ""
    for words in [("diff", "acme", before), ("row", "acme", "parts", 2)]:
        done = c.cli("db", *words)
        done.check_returncode()
        said += done.stdout
finish(
    "update" not in said, "only 'anchor' was deleted: " + " ".join(said.replace("─", "").split())
)
