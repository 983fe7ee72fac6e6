"""In a finalized cluster, a file's first pull since 0.4.0 moves its unpushed edit to another column, in silence.

Promise: Y1, and docs/live.md: if a column is dropped and "the file has unpushed changes in that table, its pull fails
and changes nothing". No column's name is reused, so this is not the listed `loss_unpushed_edit_lands`.
Cause: a revision of 0.4.0 names no version, so `Updates::download` in crates/sync/src/turso.rs marked no table as
shifted, and the triggers of `refuse_shifts` let the replay through.
With --control, the file pulls once after finalizing and before its edit. Its later pull is then refused.
"""

from harness import finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone
from update_kit import front
from updating_kit import finalize, old_site, update

with old_site() as s:
    s.publish(1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, fax, city)")
    door, clients = front(s), {"js": TURSO_JS, "python": TURSO_PYTHON}
    phones = {db: Phone(door, client, f"{db}/schema/1", db) for db, client in clients.items()}
    for db, phone in phones.items():
        s.create(db)
        s.rows(db, "INSERT INTO jobs VALUES ('a', '111', 'Leeds')")
        phone.pull()
    update(s)
    finalize(s)
    for phone in phones.values():
        if CONTROL:
            phone.pull()
        phone.sql("UPDATE jobs SET fax = '555'")
        phone.close()
    s.publish(2, "ALTER TABLE jobs DROP COLUMN fax; ALTER TABLE jobs ADD COLUMN note")
    got = {}
    for db, client in clients.items():
        refusal = Phone(door, client, f"{db}/schema/2", db).refusal("pull", "push")
        got[db] = s.rows(db, "SELECT city FROM jobs")[0][0], refusal[-90:] or "no error"
    finish(all(city == "Leeds" for city, _ in got.values()), f"the city was Leeds, and is: {got}")
