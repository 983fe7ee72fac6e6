"""With `pushOperationsThreshold`, a file that is told to "push again" is then refused as if it came from a backup.

Y1, and docs/live.md: "it may first get a CONFLICT that says to push again". An app that pushes first never syncs.
Cause: the note of the file's version came in a batch of its own, which the home passed over.

With --control, the client has no threshold.
"""

import live_kit
from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

if not CONTROL:
    live_kit.IN_NODE = live_kit.IN_NODE.replace(
        "{ path, url }", "{ path, url, pushOperationsThreshold: 1 }"
    )
PHOTO: str = "INSERT INTO photos(jpeg) VALUES (randomblob(80000))"
SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state); CREATE TABLE photos(id INTEGER PRIMARY KEY, jpeg)"

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'open')")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    assert not phone.refusal(
        PHOTO, "push", "pull", PHOTO, PHOTO, "push", "UPDATE jobs SET state = 'done'"
    )
    phone.close()
    c.publish("field", 2, "ALTER TABLE jobs RENAME state TO progress; ALTER TABLE jobs ADD state")
    c.rows("acme", "UPDATE jobs SET state = 'Texas'")
    phone = Phone(c, TURSO_JS, "acme/schema/2")
    refusal = [phone.refusal("push") for _ in range(5)][-1]
    later = phone.refusal("pull", "push")
    got = c.rows("acme", "SELECT * FROM jobs")
    finish(
        not refusal and got == [[1, "done", "Texas"]],
        f"the fifth push got {refusal or 'no error'}. A pull and a push left {got}. {later}",
    )
