"""Withdrawing two paused releases in turn retires the version that all clients still speak.

Versions 2 and 3 are published together with `--retire-before 2`, and paused, so version 1's clients go on working. They
still do once version 3 is withdrawn. After version 2 is withdrawn too they get VERSION_RETIRED, though nobody resumed the
rollout, and its status says "the pause still holds an earlier change of rows, or a retirement".

Promise: docs/schema-changes.md, "Rollouts": a pause holds the newest version's retirement, and after a withdrawal "stays
until `--to 100%` if the version retires others".

Cause: `open_to` in crates/schema/src/rollout.rs held only a database that was before the last withdrawn release. One on
version 2 never took the retirement either, but was sent to version 5, which has it.

With --control only version 3 is withdrawn.
"""

import time

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)", "acme")
    shop.publish("ALTER TABLE jobs ADD due")
    shop.publish("ALTER TABLE jobs ADD note", retire_before=2)
    shop.steer(pause=True)
    shop.write("acme/schema/1", "INSERT INTO jobs VALUES (1)")
    shop.withdraw()
    shop.write("acme/schema/1", "INSERT INTO jobs VALUES (2)")
    if not IS_CONTROL:
        shop.steer(withdraw=True, version=2)
    time.sleep(2)
    reason = shop.status()["rollout"]["reason"]
    try:
        shop.write("acme/schema/1", "INSERT INTO jobs VALUES (3)")
    except Failure as failure:
        finish(False, f"the status says {reason!r}, and version 1 gets {failure}")
finish(True, "version 1 still writes")
