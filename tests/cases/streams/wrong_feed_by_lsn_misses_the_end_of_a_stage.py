"""A feed that is bounded by _lsn still never gets what was written to a new column during its stage.

KB30 names bounds on `_time` and on `_lsn`, and only a constant `_time` was mended. The consumer gets neither
the updates at the end of the stage nor a refusal.

Promise: H10 and H11. docs/analysts.md says that a condition on `_lsn` counts as a bound from before every release.

Cause: crates/analytics/src/tables/remade.rs, `Follower::of` fills `staged` only for `Since::Time`, and not for
`Since::AnyTimeOrLsn`. The control bounds the feed by `_snapshot`.
"""

from harness import cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);", "acme", "bolt")
    shop.publish("ALTER TABLE jobs ADD due TEXT;", ["acme"])
    shop.write("acme/schema/2", "INSERT INTO jobs VALUES (1, 'pump', 'friday')")
    loaded = shop.query("SELECT id, _lsn FROM history.jobs WHERE _db = 'acme' ORDER BY _lsn, _seq")
    shop.steer(percent=100)
    table = dict(shop.query("SELECT id, due FROM jobs")["rows"])

    bound = f"_snapshot > {loaded['snapshot']}" if IS_CONTROL else f"_lsn > {loaded['rows'][-1][1]}"
    changes = shop.changes(
        f"SELECT id, due FROM history.jobs WHERE _db = 'acme' AND {bound} ORDER BY _lsn, _seq"
    )
    if changes is None:
        finish(True, "the feed told its consumer to read the table again")
    mirror = {key: None for key, _ in loaded["rows"]} | dict(changes)
    finish(mirror == table, f"the table has {table}, and the feed gives {mirror}")
