"""After a restore from a backup, an erased database is listed as live for good, and its name can't be used.

ER4 and E2: no reseed or old backup brings an erased database back while any node remembers the erasure, and
every error has a true cause. Here the edges are lost and the cluster is restored from a backup from before
the erasure, which the lake node remembers. `db list` then has acme. Its clients get UNAVAILABLE and the
advice to run a reseed, which changes nothing, and no new database can take the name.

Cause: `listings_where` in crates/control/src/reseed.rs shows an erased database as being deleted, but only
in memory, so the reseed ends it in the lake and leaves the catalog's row live. `remind_of_erasures` in
crates/history/src/erase.rs mends that every 20 s, but only for erasures that are still `unended`. If the
lake's own chore `end_erasures` comes first, nothing ever does. That chore runs each minute, and also when a
lake node starts, which is how this script makes it come first.

With --control, the lake node is not restarted after the reseed.
"""

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import put_bucket_back, quiet, reseed, started

with started({"us-east": 3}) as s:

    def is_listed() -> bool:
        time.sleep(1)
        return any(it["name"] == "acme" for it in s.manage("GET", "databases")["databases"])

    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'personal')")
    quiet(s)
    backup = s.back_up()
    s.must("db", "erase", "acme", "--yes")

    s.destroy("edge")
    put_bucket_back(s, backup)
    reseed(s)
    if not CONTROL:
        s.stop("lake")
        s.start("lake")
    s.settle()
    if not until(lambda: not is_listed(), 65):
        reseed(s)
    listed, read = is_listed(), s.ids("acme", 0)
    made = s.cli("db", "create", "acme", "--region", "us-east", "--app", "field")
    finish(
        not listed and s.ids("acme", 2) == [],
        f"acme is listed: {listed}. A read gave {read}. A create gave {made[0] and made[1]}. "
        f"`status` has the problems {s.problems()}",
    )
