"""An app is killed by SIGABRT if it goes on with a transaction after changes of keys that fail at a later row.

Y1 and Y2. Cause: Turso 0.7 can't undo a new page while a trigger's cursor is on it, and an own table's triggers in
crates/sync/src/notes/triggers/keys.rs write without a relay.

With --control, no statement fails.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS
from phones_kit import Phone

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE parts(id TEXT PRIMARY KEY, stock CHECK (stock >= 0))")
    phone = Phone(c, TURSO_JS, "acme")
    phone.sql("BEGIN")
    for number in range(50):
        refusal = phone.refusal(
            f"INSERT INTO parts VALUES ('{number:0200}', 1)",
            f"UPDATE parts SET id = id || '.', stock = {number + CONTROL} - rowid",
        )
        if refusal and "CHECK" not in refusal:
            finish(False, f"at row {number}, {refusal}")
    finish(True, "every call ended")
