"""After finalizing, a file that has not pulled since deletes another writer's row of a table with no key, in silence.

Promise: Y1 and P1. The README admits this only "until an update from 0.4.0 is finalized".
Cause: the file's delete has no note. A direct push of it is refused (`has_same_rowids` in crates/sync/src/hazards.rs).
But a pull replays it by rowid on the new pages, whose triggers then note the wrong row, and the push passes.
`Updates::download` in turso.rs could tell such a file, as `Held::parse` fails on a revision that isn't empty.
With --control, the file pulls once after finalizing and before its edits.
"""

from harness import finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone
from update_kit import front
from updating_kit import finalize, old_site, update

with old_site() as s:
    s.publish(1, "CREATE TABLE visits(who)")
    door, clients = front(s), {"js": TURSO_JS, "python": TURSO_PYTHON}
    phones = {db: Phone(door, client, f"{db}/schema/1", db) for db, client in clients.items()}
    for db, phone in phones.items():
        s.create(db)
        phone.pull()
    update(s)
    finalize(s)
    got = {}
    for db, phone in phones.items():
        if CONTROL:
            phone.pull()
        s.rows(db, "INSERT INTO visits VALUES ('office')")
        assert not phone.refusal("INSERT INTO visits VALUES ('phone')", "push")
        refusal = phone.refusal("DELETE FROM visits WHERE who = 'phone'", "pull", "push")
        got[db] = s.rows(db, "SELECT who FROM visits"), refusal or "no error"
    finish(all(["office"] in rows for rows, _ in got.values()), f"the phone deleted its row: {got}")
