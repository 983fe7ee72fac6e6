"""After an update from 0.1.0, groups wait for an edge that 0.1.0 had drained, and that is destroyed."""

# G1, M2, M3, R1. "A drained node may be destroyed", and the upgrade is "stop every node, then start the new
# ones". A restarted member waits for all who were members within its log, unless an entry repeats the
# members to say that the change is committed (formats.md, "The shared log"). 0.1.0 wrote none, so the
# groups that the edge has left, and the catalog, elect nobody. An evacuated region does the same.
# `declare-dead` ends the wait. 0.1.0 itself waited so after a restart (--same-release), and the fix in 0.2.0
# (replication/src/log.rs:156) covers only later drains. The control leaves the drained edge running.

import sys
import time

from harness import BINARY, finish, until
from operator_kit import CONTROL, JOBS, release, site

with site({"us-east": 4}, binary=release("0.1.0")) as s:
    s.start()
    s.settle()
    time.sleep(2)
    s.publish(1, JOBS)
    names = [f"db{n}" for n in range(8)]
    for name in names:
        s.create(name)
    s.must("cluster", "drain", "us-east-1")
    if not CONTROL:
        s.destroy("us-east-1")
    time.sleep(5)
    s.settle()
    for name in names:
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    living = list(s.processes)
    s.stop()
    if "--same-release" not in sys.argv:
        s.binary = BINARY
    s.start(*living)
    is_well = until(lambda: s.status()["healthy"], 40)
    waits = [it for it in s.problems() if "vote" in it][:1]
    if "--mend" in sys.argv:
        print(s.cli("cluster", "declare-dead", "us-east-1"), s.cli("status", "--wait", 20)[0])
    finish(is_well, f"40 s after the update: {waits or s.problems()[:2]}")
