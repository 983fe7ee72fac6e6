"""An app is killed by SIGABRT if its transaction goes on after UPDATE OR REPLACE of an own table fails at a later row.

Y1 and Y2. A file of 0.4.0 doesn't abort.
Cause: `delete_displaced` in crates/sync/src/notes/triggers/mod.rs deletes without a relay, which would
outlast the table.

With --control, no statement fails.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON
from phones_kit import Phone

with cluster() as c:
    failed: dict[str, str] = {}
    for db, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
        c.create(db)
        c.rows(db, "CREATE TABLE parts(id TEXT PRIMARY KEY, stock CHECK (stock >= 0))")
        phone = Phone(c, client, db, db)
        phone.sql("BEGIN")
        for number in range(90):
            refusal = phone.refusal(
                f"INSERT INTO parts VALUES ('{number:0200}', 1)",
                f"UPDATE OR REPLACE parts SET id = 'q', stock = {number + CONTROL} - rowid",
            )
            if refusal and "CHECK" not in refusal:
                failed[db] = f"at row {number}, {refusal}"
                break
    finish(not failed, str(failed or "every call ended"))
