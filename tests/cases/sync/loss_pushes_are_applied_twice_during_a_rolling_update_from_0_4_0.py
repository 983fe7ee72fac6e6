"""During a rolling update from 0.4.0 behind a balancer, a phone's earlier pushes run again and undo later writes.

Promise: Y1, P1 and CL7: a push applies once, and requests need not stick to an edge. No fault is needed.
Cause: `CursorRead::rewrite` in crates/sync/src/cursor.rs tells the client an earlier cursor, whatever the
cluster's version, so that it sends its applied changes again. Only a new node trims those. If the push's
second request reaches a node of 0.4.0, that node applies them all. A rollback passes through the same state.
With --control, all three edges are new. A cluster that is all 0.4.0 passes too.
"""

from harness import BINARY, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone
from operator_kit import release, site
from update_kit import front

with site({"us-east": 3}, binary=release("0.4.0")) as s:
    s.start()
    s.settle()
    s.publish(1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, state TEXT); CREATE TABLE visits(n INT)")
    s.binary = BINARY
    for name in s.named("edge")[: 3 if CONTROL else 2]:
        s.stop(name)
        s.start(name)
        s.settle()
    balancer = front(s, *s.named("edge"))
    wrong: list[str] = []
    for number, client in enumerate([TURSO_JS, TURSO_PYTHON]):
        s.create(db := f"acme-{number}")
        phone = Phone(balancer, client, f"{db}/schema/1", db)
        for n in range(6):
            phone.sql(f"INSERT INTO jobs VALUES ('job {n}', 'open')")
            phone.sql(f"INSERT INTO visits VALUES ({n})")
            phone.push()
            s.rows(db, f"UPDATE jobs SET state = 'billed' WHERE id = 'job {n}'")
        phone.close()
        visits = [n for (n,) in s.rows(db, "SELECT n FROM visits ORDER BY n")]
        undone = s.rows(db, "SELECT * FROM jobs WHERE state != 'billed'")
        if undone or visits != list(range(6)):
            wrong.append(f"{client} left the visits {visits}, and undid the billing of {undone}")
    finish(not wrong, f"every call succeeded, and these clients' pushes ran twice: {wrong}")
