"""After the update is finalized, a JavaScript file from 0.4.0 still loses an update of a text key in silence.

Promise: Y1. 0.4.0 loses it too (KB2), so this is an input that the fix misses.
Cause: `Stored::unnoted` in crates/sync/src/cursor.rs takes a file for one without notes only if it has a
cursor and no trail. A file that never pushed has no cursor, and one that has pushed since the update has a
trail, so neither gets the guard. Before `cluster finalize` that is nearly every file.
With --control, the file pulls once after the update is finalized, and so takes notes.
"""

import time

from harness import BINARY, finish
from live_kit import CONTROL, TURSO_JS, Phone
from operator_kit import release, site
from update_kit import front, roll

with site({"us-east": 3}, binary=release("0.4.0")) as s:
    s.start()
    s.settle()
    s.publish(1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, state TEXT)")
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES ('draft', 'open')")
    phone = Phone(front(s), TURSO_JS, "acme/schema/1")
    phone.pull()
    roll(s, BINARY)
    s.must("cluster", "finalize")
    time.sleep(15)
    if CONTROL:
        phone.pull()
    refusal = phone.refusal("UPDATE jobs SET id = 'J-17', state = 'done'", "push", "pull")
    phone.close()
    rows = s.rows("acme", "SELECT * FROM jobs")
    holds = rows == [["J-17", "done"]] or (bool(refusal) and not CONTROL)
    finish(holds, f"the home has {rows}, and the app was told: {refusal or 'nothing'}")
