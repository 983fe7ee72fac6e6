"""An app is killed by SIGABRT if its transaction goes on after updates of an own table break a unique key.

Y1 and Y2. A file of 0.4.0 doesn't abort.
Cause: `delete_displaced` in crates/sync/src/notes/triggers/mod.rs asked for the statement's policy without a relay.

With --control, no statement fails.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON
from phones_kit import Phone

with cluster() as c:
    failed: dict[str, str] = {}
    for db, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
        c.create(db)
        c.rows(db, "CREATE TABLE people(id INTEGER PRIMARY KEY, mail UNIQUE)")
        phone = Phone(c, client, db, db)
        phone.sql("BEGIN")
        for number in range(1, 90):
            taken = f"{number if CONTROL else 1:0200}"
            for order in (
                f"INSERT INTO people VALUES ({number}, '{number:0200}')",
                f"UPDATE people SET mail = '{taken}' WHERE id = {number}",
                "SELECT 1" if CONTROL else f"UPDATE people SET mail = '{taken}'",
            ):
                refusal = phone.refusal(order)
                if refusal and "UNIQUE" not in refusal:
                    failed.setdefault(db, f"at row {number}, {refusal}")
    finish(not failed, str(failed or "every call ended"))
