"""A consumer that loads a table during a stage, and follows by its rows' last `_lsn`, keeps the withdrawn formula's values.

Promises H3 and H11. docs/analysts.md says that "any lower bound" is refused then.

Cause: crates/analytics/src/tables/left_off.rs takes the LSN's time for when the consumer left off. That is only the earliest
time: the table's last write was before the stage. With --control, the bound is on `_snapshot`.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, x INT, total AS (x * 2));", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (1, 5)")
    shop.publish("ALTER TABLE jobs ALTER COLUMN total TO total AS (x * 100);", ["acme"])
    assert shop.upgrades("acme")
    loaded = shop.query("SELECT id, total, _lsn FROM jobs")
    [[key, total, lsn]] = loaded["rows"]
    shop.withdraw()
    assert shop.upgrades("acme")
    bound: str = f"_snapshot > {loaded['snapshot']}" if IS_CONTROL else f"_lsn > {lsn}"
    changes = shop.changes(
        f"SELECT id, total FROM history.jobs WHERE _db = 'acme' AND {bound} ORDER BY _lsn, _seq"
    )
    if changes is None:
        finish(True, "the feed told its consumer to read the table again")
    copy, table = (
        {key: total} | dict(changes),
        dict(shop.query("SELECT id, total FROM jobs")["rows"]),
    )
    finish(copy == table, f"the consumer has {copy}, and the table {table}")
