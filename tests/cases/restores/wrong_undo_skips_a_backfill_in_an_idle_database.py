"""In a database that was idle, `--undo-upgrade` leaves a bad backfill in place, and reports no row as left.

Version 2 adds a column and a table, which needs no sweep, so an idle database stays on version 1. Version 3 fills
both wrongly, and that database takes the two versions in one record. The undo then believes that version 3 added
the column and the table, and keeps their values. A database that had a request in between is put right. Running
the undo again doesn't help, and with `--app` nothing names the databases that keep the harm.

Promise: ST7, and docs/schema-changes.md: "this puts back the cells and rows that version 7 changed". Only a column
or table that "the version added" keeps its values.

Cause: `Upgrade::sides` in crates/history/src/routes/restore/undo/upgrade.rs replays only if several versions of the
record change rows. Otherwise `found` is the state before the record, under that older version's schema.

With --control the idle database is read once between the releases.
"""

from harness import cluster, finish, until
from rollouts_kit import IS_CONTROL, Shop

ALL = ["busy", "idle"]
HARM = "SELECT (SELECT count(discount) FROM jobs), (SELECT count(*) FROM refunds)"

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INTEGER)", *ALL)
    for db in ALL:
        shop.write(db, "INSERT INTO jobs VALUES (1, 500), (2, 700)")
    shop.publish(
        "ALTER TABLE jobs ADD discount; CREATE TABLE refunds(job INTEGER PRIMARY KEY, sum)"
    )
    for db in ALL if IS_CONTROL else ["busy"]:
        c.rows(db, "SELECT * FROM jobs")
    shop.publish("UPDATE jobs SET discount = 100; INSERT INTO refunds SELECT id, cost FROM jobs")
    assert until(lambda: all(shop.version(db) == 3 for db in ALL), 30)
    shop.withdraw()
    done = c.cli("db", "restore", "--app", "shop", "--undo-upgrade", 3)
    done.check_returncode()
    harm = {db: c.rows(db, HARM)[0] for db in ALL}
finish(
    all(it == [0, 0] for it in harm.values()),
    f"the undo said {' '.join(done.stdout.split())!r}, and these discounts and refunds remain: {harm}",
)
