"""With `pushOperationsThreshold`, an upsert that sets an app table's text key still fails every later push.

Y1.
Likely cause: a batch ends between the insert and the note of its key, so `mend_upserts` doesn't see the pair.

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
    c.publish("app", 1, "CREATE TABLE users(id TEXT PRIMARY KEY, email UNIQUE, name)")
    c.create("acme", "app")
    c.rows("acme", "INSERT INTO users VALUES ('u1', 'a@x', 'Ann')")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql(
        "INSERT INTO users VALUES ('u2', 'a@x', 'Anna') "
        "ON CONFLICT(email) DO UPDATE SET id = excluded.id, name = excluded.name"
    )
    refusal: str = [phone.refusal("push") for _ in range(3)][-1]
    got = c.rows("acme", "SELECT id, name FROM users")
    finish(got == [["u2", "Anna"]], f"the home has {got}, after {refusal[-90:] or 'no error'}")
