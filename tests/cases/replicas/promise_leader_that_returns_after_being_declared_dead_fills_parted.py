"""A leader that returns after being declared dead sets its replicas aside for writes that nobody was told of.

No disk is put back. A region loses power with writes in flight, one edge just after the rest. The
other two start, and the operator declares the third dead, as the manual says. When it starts after all,
it moves its replicas to `parted/`, which only an operator can delete, and which keeps erasures from
completing (KB58).

Promise: R13, and docs/recovery.md, by which only a folder from a history that was given up "after a
put-back or a reseed" goes to `parted/`.

Cause: `History::may_have_acknowledged` in crates/replication/src/incarnation.rs holds for any tail that no
later leader of the same incarnation has passed. That is cautious by design, but is not in the manual,
and `a_restart_of_the_whole_group_or_a_reseed_costs_no_member_a_copy` was changed to avoid it.

With --control, the other two elect leaders before the power fails.
"""

import signal
import time
from pathlib import Path

from harness import cluster, finish, until
from leases_kit import CONTROL, create, write
from nodes import find, kill, send_signal, send_sql, start, status

GONE, OTHERS = "us-east-3", ["us-east-1", "us-east-2"]

with cluster("--lakes", 1, "--edge-threads", 2) as c:
    names = [f"shop-{n}" for n in range(12)]
    for name in names:
        create(c, name, "us-east")
    time.sleep(5)
    gone = find(c, GONE)[0]
    if CONTROL:
        kill([gone])
        assert all(write(c, db, "between", patience=30) for db in names)
    else:
        send_signal(find(c, *OTHERS), signal.SIGKILL)
        unanswered = [send_sql(gone, db, "INSERT INTO jobs VALUES ('in flight')") for db in names]
        time.sleep(0.1)
    kill(find(c, "edge"))
    start(c, find(c, *OTHERS))
    assert any(c.cli("cluster", "declare-dead", GONE).returncode == 0 for _ in range(5))
    assert all(write(c, db, "later", patience=30) for db in names)
    start(c, [gone])
    until(lambda: Path(gone["dir"], "parted").exists(), 15)
    time.sleep(3)
    parted, said = [it.name for it in Path(gone["dir"]).glob("parted/*")], status(c)

finish(not parted, f"parted/ has {parted}, and status says: {said}")
