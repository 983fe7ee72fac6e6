"""A libSQL replica that is killed in a sync still can't sync, if there is a second replica and the home falls quiet.

Y3, and docs/live.md: "After a crash during a sync, sync again until it succeeds".
Cause: `given_up.count() > 1` in crates/sync/src/generations.rs counts stops. Retries at one revision share a stop,
and the other replica's follow-up has cleared the first one's `sent_at`.

With --control, the other replica never syncs.
"""

import time

from harness import cluster, finish
from live_kit import CONTROL, LIBSQL_JS
from phones_kit import Phone

WRITE: str = "UPDATE jobs SET visits = visits + 1"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, visits)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 0)")
    hits, other = 0, Phone(c, LIBSQL_JS, "acme/schema/1", "other")
    for kills in range(5):
        replica = Phone(c, LIBSQL_JS, "acme/schema/1")
        deadline = time.monotonic() + 20
        hits += bool(replica.refusal("pull"))
        while refusal := replica.refusal("pull"):
            if time.monotonic() > deadline:
                read = replica.answer("SELECT * FROM jobs")
                finish(False, f"20 s after kill {kills}, syncs get {refusal}, and a read {read}")
            time.sleep(0.3)
        if not CONTROL:
            other.pull()
        c.rows("acme", WRITE)
        if not CONTROL:
            other.pull()
        log = replica.folder / "local.db-wal"
        grown, deadline = log.stat().st_size + 4120, time.monotonic() + 1
        print('"pull"', file=replica.process.stdin, flush=True)
        while log.stat().st_size < grown and time.monotonic() < deadline:
            pass
        replica.process.kill()
        replica.process.wait()
        c.rows("acme", WRITE)
    finish(True, f"the replica caught up after each kill, of which {hits} failed a sync")
