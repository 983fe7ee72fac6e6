"""A libSQL replica whose process is killed during a sync can never sync again.

Y2 and Y3: a pull gives the local file the home's rows. Here each later sync fails with WalConflict.

Cause: the client commits frames to its log, and then notes their number in its -info file. After a crash
between the two it asks for those frames again, and accepts them only if they are the same. But
`Generations::next` in crates/sync/src/generations.rs answers a frame's number with the newest pages, so
the same number means other bytes once the home has taken another write.

The former -info file is put back, in case the kill came too late. The client may then have asked for
further frames, which no true crash allows, so it gets a fourth try.

With --control, the replica is killed in the same way, but syncs again before the home's next write.
"""

import time

from harness import cluster, finish
from live_kit import CONTROL, LIBSQL_JS
from phones_kit import Phone

WRITE, READ = "UPDATE jobs SET visits = visits + 1", "SELECT visits FROM jobs"
FRAME_BYTES = 4096 + 24

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, visits)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 0)")

    def caught_up(kills: int, tries: int) -> Phone:
        replica = Phone(c, LIBSQL_JS, "acme/schema/1")
        for _ in range(tries):
            time.sleep(0.6)
            refusal = replica.refusal("pull")
        got, home = replica.answer(READ), c.rows("acme", READ)
        if refusal or got != home:
            finish(False, f"after {kills} kills the file has {got} and the home {home}: {refusal}")
        return replica

    tries = 3
    for kills in range(10):
        replica = caught_up(kills, tries)
        c.rows("acme", WRITE)
        log, info = replica.folder / "local.db-wal", replica.folder / "local.db-info"
        counted = info.read_bytes()
        grown, deadline = log.stat().st_size + FRAME_BYTES, time.monotonic() + 5
        print('"pull"', file=replica.process.stdin, flush=True)
        while log.stat().st_size < grown and time.monotonic() < deadline:
            pass
        replica.process.kill()
        replica.process.wait()
        tries = 3 if info.read_bytes() == counted else 4
        info.write_bytes(counted)
        if not CONTROL:
            c.rows("acme", WRITE)
    finish(True, "the replica caught up after each kill")
