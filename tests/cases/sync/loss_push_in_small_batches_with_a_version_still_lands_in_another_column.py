"""With `pushOperationsThreshold` and a version in its URL, an edit from before an app's update still reaches another column.

Y1. No call fails.
Cause: `keep_origin` in crates/sync/src/cursor.rs dropped an origin that came alone and had the URL's version, so a file
that pulled before its first push never had one on record. Once it has pushed 64 KiB, it sends none again.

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
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.pull()
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'open')")
    assert not phone.refusal("pull", PHOTO, "push", "UPDATE jobs SET state = 'done'")
    phone.close()
    c.publish("field", 2, "ALTER TABLE jobs RENAME state TO progress; ALTER TABLE jobs ADD state")
    c.rows("acme", "UPDATE jobs SET state = 'Texas'")
    phone = Phone(c, TURSO_JS, "acme/schema/2")
    refusal = phone.refusal("push") and phone.refusal("push")  # It may be told to push again.
    got = c.rows("acme", "SELECT * FROM jobs")
    finish(got == [[1, "done", "Texas"]], f"the home has {got}, after {refusal or 'no error'}")
