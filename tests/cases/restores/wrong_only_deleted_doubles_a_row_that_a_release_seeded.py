"""`--only-deleted` inserts a second copy of a row that a release seeded, though nobody deleted it.

A status is added and removed after the moment, so the release's seed gets id 3 at the home and id 2 in the replay.
The restore takes id 2 for a deleted row. By the same cause, `--table` on such a parent hands a later row's children
to the seeded row.

Promise: C5, and docs/support.md: refused if "the release gives those rows other values than it gave them at the
home".

Cause: in `Both::differ` of crates/history/src/replays.rs, `[None, Some]` counts as no difference, as in the case on
`--table` and a seeded id.

With --control no status is added. A refusal passes.
"""

from harness import Rows, cluster, finish
from rollouts_kit import IS_CONTROL, Shop, moment

SCHEMA: str = "CREATE TABLE statuses(id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);"

with cluster() as c:
    shop = Shop(c, SCHEMA, "acme")
    shop.write("acme", "INSERT INTO statuses(name) VALUES ('open')")
    before = moment()
    if not IS_CONTROL:
        shop.write("acme", "INSERT INTO statuses(name) VALUES ('test')")
    shop.publish("INSERT INTO statuses(name) VALUES ('paid');")
    assert shop.upgrades("acme")
    shop.write("acme", "DELETE FROM statuses WHERE name <> 'paid'")
    done = c.cli("db", "restore", "acme", before, "--only-deleted")
    assert done.returncode == 0 or "CONFLICT" in done.stderr, done.stderr
    rows: Rows = c.rows("acme", "SELECT name FROM statuses")
finish(rows.count(["paid"]) == 1, f"the statuses are {rows}")
