"""A phone's update or delete in a table with no primary key is dropped in silence if another writer changed that row.

Promise: Y1, and docs/live.md: "A row is found by its values. If another writer has changed them, the push
gets CONFLICT". 0.4.0 loses the edit too, so this is an input that the fix of KB1 misses.
Cause: `apply` in crates/sync/src/notes/keyless.rs refuses only if some row has the phone's rowid. A row that
the phone inserted has another rowid at the home, so the changed row is taken for one that is gone.
With --control, the office deletes no other row, so the rowids agree and the push is refused as promised.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE visits(site TEXT, owner TEXT, hours INT)")
    lost: list[str] = []
    for number, client in enumerate([TURSO_JS, TURSO_PYTHON]):
        c.create(db := f"acme-{number}", "field")
        c.rows(db, "INSERT INTO visits VALUES ('old', 'ann', 1)")
        phone = Phone(c, client, f"{db}/schema/1", db)
        phone.sql("INSERT INTO visits VALUES ('mill', 'ann', 1)")
        if not CONTROL:
            c.rows(db, "DELETE FROM visits WHERE site = 'old'")
        phone.push()
        c.rows(db, "UPDATE visits SET owner = 'bob' WHERE site = 'mill'")
        phone.sql("UPDATE visits SET hours = 8 WHERE site = 'mill'")
        refusal = phone.refusal("push", "pull")
        hours = c.rows(db, "SELECT hours FROM visits WHERE site = 'mill'")
        if not refusal and hours != [[8]]:
            lost.append(f"{client} left {hours}")
        phone.close()
    finish(not lost, f"these pushes succeeded without their 8 hours: {lost}")
