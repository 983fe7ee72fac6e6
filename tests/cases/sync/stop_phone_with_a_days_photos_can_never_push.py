"""A phone that has stored nine photos of 3 MB while offline gets TOO_LARGE for every push.

Y1: a push applies. Each of its transactions is well within the limits, and docs/live.md names no limit on a
push. Its advice is to mend the cause at the home, where there is none. Deleting the photos doesn't help.

Cause: by default the client sends all its changes in one request, which may have 32 MiB. Neither the manual
nor the error names the client's `pushOperationsThreshold`. An error that does passes here.

With --control, the phone pushes after each photo.
"""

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
    finish(
        not refusal or "threshold" in refusal.lower(),
        f"the second push got: {refusal or 'success'}",
    )
