"""A drained edge that was off while its groups were rebuilt can't take a seat in them, once it is added again."""

# R1, M3. 71ad749b tells only the edges that answer to forget that they left a group. One that was drained
# and switched off, as `drain` says that it may be, still takes no entry below the index at which it left
# the old log (replication/src/raft/inbox.rs, `is_called`). In the control it runs during the reseed.

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

DRAINED, REST = "us-east-4", ["us-east-1", "us-east-2", "us-east-3"]

with site({"us-east": 4}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    names = [f"db{n}" for n in range(16)]
    for name in names:
        s.create(name)
        for n in range(40):
            s.rows(name, f"INSERT INTO jobs(id) VALUES ({n})")
    s.must("cluster", "drain", DRAINED)
    s.lake("SELECT 1")
    time.sleep(3)
    if not CONTROL:
        s.stop(DRAINED)
    s.destroy(*REST)
    s.start(*REST)
    time.sleep(8)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    s.start()
    s.settle()
    code, said = s.cli("cluster", "add", DRAINED, seconds=30)
    if code == 0:
        code, said = s.cli("cluster", "drain", REST[0], seconds=30)
    finish(code == 0, f"expected the edge to take seats, got {said!r} and {s.problems()[:4]}")
