"""A phone that has stored nine photos of 3 MB while offline gets TOO_LARGE for every push.

Y1: a push applies. Each of its transactions is well within the limits, and docs/live.md names no limit on a
push. Its advice is to mend the cause at the home, where there is none. Deleting the photos doesn't help.

Cause: by default the client sends all its changes in one request, which may have 32 MiB. Neither the manual
nor the error names the client's `pushOperationsThreshold`. The case follows an error that does.

With --control, the phone pushes after each photo.
"""

import live_kit
from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE photos(id INTEGER PRIMARY KEY, jpeg BLOB)")
    c.create("acme", "field")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    for _ in range(9):
        phone.sql("INSERT INTO photos(jpeg) VALUES (zeroblob(3000000))")
        if CONTROL:
            phone.push()
    phone.refusal("push")
    refusal = phone.refusal("DELETE FROM photos WHERE id > 1", "pull", "push")
    if "pushOperationsThreshold" in refusal:
        phone.close()
        live_kit.IN_NODE = live_kit.IN_NODE.replace(
            "{ path, url }", "{ path, url, pushOperationsThreshold: 1 }"
        )
        refusal = Phone(c, TURSO_JS, "acme/schema/1").refusal("push")
    got = c.rows("acme", "SELECT id, length(jpeg) FROM photos")
    finish(not refusal and got == [[1, 3000000]], f"the home has {got}. {refusal}")
