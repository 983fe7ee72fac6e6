"""A new lake node that starts while the catalog is away gives files notes, and a rollback then strands their writes.

Promise: G4 (nothing new is sent before `cluster finalize`, so the update can be rolled back), G3 and Y1.
Cause: `may_roll_back` in crates/sync/src/copies.rs starts as false, and is set only once the catalog answers. A copy
that was made before then keeps its notes after the catalog is back, so phones that pull much later get them too.
Edges of 0.4.0 refuse such a file's pushes. After the rollback its pull fails too, and its connection can't even read.
With --control, the catalog is away only after the lake node has started.
"""

import time

from harness import BINARY, finish, until
from live_kit import CONTROL, TURSO_JS, Phone
from operator_kit import release
from update_kit import front
from updating_kit import old_site

NOTES = "SELECT count(*) FROM sqlite_schema WHERE name GLOB 'turso_tw_sync_*'"

with old_site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.publish(1, "CREATE TABLE jobs(id TEXT PRIMARY KEY)")
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES ('a')", door="us-east-1")
    s.lake("SELECT 1")
    door = front(s, "us-east-1")
    s.binary = BINARY
    s.stop("lake")
    if CONTROL:
        s.start()
        s.settle()
        time.sleep(3)
    s.kill("eu-west", "ap-south")
    s.start("lake")
    time.sleep(3)
    early = Phone(door, TURSO_JS, "acme/schema/1", "early")
    assert until(lambda: not early.refusal("pull"), 60)
    s.binary = release("0.4.0")
    s.start()
    s.settle()
    time.sleep(12)

    phone = Phone(door, TURSO_JS, "acme/schema/1")  # the cluster is healthy again
    [[notes]] = phone.sql(NOTES)
    s.rows("acme", "INSERT INTO jobs VALUES ('b')")
    assert not phone.refusal("INSERT INTO jobs VALUES ('of the phone')", "pull")
    s.stop("lake")
    s.start()
    s.settle()
    errors = [phone.refusal(it)[-90:] for it in ("push", "pull", "SELECT * FROM jobs")]
    finish(
        not notes and not any(errors), f"{notes} objects of notes. Push, pull and read: {errors}"
    )
