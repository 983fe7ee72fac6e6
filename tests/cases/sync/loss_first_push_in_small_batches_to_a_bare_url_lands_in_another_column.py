"""With `pushOperationsThreshold` and no version in its URL, a file's first push can write a column that took a name.

Y1. Cause: the note of its version came in a batch of its own, and the home did not keep that.

With --control, the client has no threshold.
"""

import live_kit
from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

if not CONTROL:
    live_kit.IN_NODE = live_kit.IN_NODE.replace(
        "{ path, url }", "{ path, url, pushOperationsThreshold: 1 }"
    )

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state)")
    c.create("acme", "field")
    phone = Phone(c, TURSO_JS, "acme")
    phone.pull()
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'open')")
    assert not phone.refusal("pull", "UPDATE jobs SET state = 'done'")
    c.publish("field", 2, "ALTER TABLE jobs RENAME state TO progress; ALTER TABLE jobs ADD state")
    c.rows("acme/schema/2", "UPDATE jobs SET state = 'Texas'")
    refusal = phone.refusal("push") and phone.refusal("push")
    got = c.rows("acme", "SELECT * FROM jobs")
    finish(got == [[1, "done", "Texas"]], f"the home has {got}, after {refusal or 'no error'}")
