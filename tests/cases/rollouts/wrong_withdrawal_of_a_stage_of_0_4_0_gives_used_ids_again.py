"""A stage that 0.4.0 published makes the new build drop a database's counter, and its withdrawal then reuses ids.

Promise: ST4, V13 and docs/schema-changes.md ("no id is given twice"). The database takes the version only after finalizing.
Cause: the fix is in `Storing::storage`, at publishing, so 0.4.0's plan still lacks the counter. `withdraw` in
crates/schema/src/publish/withdrawal.rs calls `check_still_counted` only if the version retired the one before.
With --control, the stage is published after the update. A refused withdrawal passes too.
"""

from harness import BINARY, Failure, finish
from operator_kit import CONTROL, release, site
from schemas_kit import rebuild
from update_kit import roll

SQL = rebuild("invoices", "(id INTEGER PRIMARY KEY, total NOT NULL)", "id, total")

with site({"us-east": 3}, lakes=1, binary=release("0.4.0")) as s:
    s.start()
    s.settle()
    s.publish(1, "CREATE TABLE invoices(id INTEGER PRIMARY KEY AUTOINCREMENT, total)")
    s.create("early")
    s.create("acme")
    s.rows("acme", "INSERT INTO invoices(total) VALUES (10), (20), (30)")
    s.rows("acme", "DELETE FROM invoices WHERE id > 1")
    if CONTROL:
        roll(s, BINARY)
    s.manage("PUT", "apps/field/versions/2", {"sql": SQL, "stage": {"databases": ["early"]}})
    if not CONTROL:
        roll(s, BINARY)
    s.must("cluster", "finalize")
    s.manage("POST", "apps/field/rollout", {"databases": ["acme"]})
    s.rows("acme/schema/2", "UPDATE invoices SET total = 11")
    try:
        s.manage("POST", "apps/field/rollout", {"withdraw": True})
    except Failure as failure:
        finish(failure.status in (400, 409), f"the withdrawal was refused: {failure}")
    [[given]] = s.rows("acme/schema/3", "INSERT INTO invoices(total) VALUES (40) RETURNING id")
    finish(given > 3, f"the ids 1 to 3 have been used, and the next invoice got {given}")
