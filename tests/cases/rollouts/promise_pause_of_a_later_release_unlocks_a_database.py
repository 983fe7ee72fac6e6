"""Pausing an unrelated release lifts a lock that was in force, in a database whose earlier upgrade had failed.

Version 2 has a backfill that fails in one database. Version 3 locks the app, and that database refuses ill-typed
writes. Version 4 only adds a table, and is paused. The database then takes such a write, while `schema status` says
that the app is locked.

Promise: P7, "once a lock has returned, writes that break the schema ... are refused whole". docs/schema-changes.md
says that a pause "holds" any lock in the held versions, but not that it takes back one that a database enforces.

Cause: `Home::app_of` in crates/edge/src/home/stages.rs cuts the app off before `first_paused`, and the lock is read
from what is left.

With --control version 4 isn't paused.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:

    def is_refused() -> bool:
        try:
            c.rows("acme/schema/1", "UPDATE jobs SET cost = 'free'")
        except Failure as failure:
            assert failure.code == "SCHEMA_LOCKED", failure
            return True
        return False

    shop = Shop(
        c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, code TEXT UNIQUE, cost INTEGER)", "acme"
    )
    shop.write("acme", "INSERT INTO jobs VALUES (1, 'a', 5), (2, 'A', 6)")
    shop.publish("UPDATE jobs SET code = upper(code)")
    assert not shop.upgrades("acme")
    shop.publish("", locked=True)
    shop.publish("CREATE TABLE tags(name TEXT)")
    assert is_refused()
    if not IS_CONTROL:
        shop.steer(pause=True)
    holds, is_locked = is_refused(), shop.status()["locked"]
finish(holds, f"the app is locked: {is_locked}. Text in an INTEGER column was refused: {holds}")
