"""A file that pushed between the update and `cluster finalize` later pushes an erased database's rows into its namesake.

Promise: ER1, Y1, docs/live.md ("A file of another database, even of the same name: it gets CONFLICT") and the
changelog's fix. The README admits this only for a file that has never pushed. This one pushes after finalizing too.
Cause: `Cursor::claim` in crates/sync/src/cursor.rs passes over the missing `sync_files` before version 3, but the push
stores a trail. From then on `claim` returns at once, as the trail names the database, so the file is never entered.
With --control, the file doesn't push in that window.
"""

from harness import finish
from live_kit import CONTROL, TURSO_JS, Phone
from update_kit import front
from updating_kit import finalize, old_site, update

with old_site() as s:
    s.publish(1, "CREATE TABLE jobs(id TEXT PRIMARY KEY)")
    s.create("acme")
    phone = Phone(front(s), TURSO_JS, "acme/schema/1")
    assert not phone.refusal("INSERT INTO jobs VALUES ('under 0.4.0')", "push", "pull")
    update(s)
    if not CONTROL:
        assert not phone.refusal("INSERT INTO jobs VALUES ('not finalized')", "push", "pull")
    finalize(s)
    for n in range(3):
        assert not phone.refusal("pull", f"INSERT INTO jobs VALUES ('first owner {n}')", "push")
    s.must("db", "erase", "acme", "--yes")
    s.create("acme")
    refusal = phone.refusal("push")
    rows = s.rows("acme", "SELECT id FROM jobs")
    finish(not rows, f"the new database has {rows}, and the app was told: {refusal or 'nothing'}")
