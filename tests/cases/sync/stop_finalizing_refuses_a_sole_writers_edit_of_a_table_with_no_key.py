"""After `cluster finalize`, an app that pushes and then pulls never syncs again once it edits a table with no key.

Promise: G3 and Y1. The same edit synced under 0.4.0 and before finalizing, and the phone is the only writer.
The manual's own example pushes first. The error says to skip the change or start a new file, though one pull mends it.
Cause: `Unnoted::trusts_rowids` (crates/sync/src/hazards.rs) ends when the edge is bound to version 3, but a file takes
notes only after its next pull. So this meets every file whose first sync after finalizing has such an edit.
With --control, the file pulls once between finalizing and its edit. A refusal that advises a pull passes too.
"""

from harness import finish
from live_kit import CONTROL, TURSO_JS, Phone
from update_kit import front
from updating_kit import finalize, old_site, update

with old_site() as s:
    s.publish(1, "CREATE TABLE settings(name, value)")
    s.create("acme")
    s.rows("acme", "INSERT INTO settings VALUES ('theme', 0)")
    phone = Phone(front(s), TURSO_JS, "acme/schema/1")
    assert not phone.refusal("UPDATE settings SET value = 1", "push", "pull")
    update(s)
    assert not phone.refusal("UPDATE settings SET value = 2", "push", "pull")
    finalize(s)
    if CONTROL:
        phone.pull()
    phone.sql("UPDATE settings SET value = 3")
    refusal = [phone.refusal("push", "pull") for _ in range(5)][-1]
    rows = s.rows("acme", "SELECT value FROM settings")
    finish(rows == [[3]] or "pull" in refusal, f"the home has {rows} after five syncs: {refusal}")
