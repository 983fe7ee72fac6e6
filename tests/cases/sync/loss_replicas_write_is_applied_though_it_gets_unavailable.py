"""While the lake is down, a libSQL replica's write commits but fails with UNAVAILABLE, so a retry doubles it.

E1 and Y3: every error but OUTCOME_UNKNOWN means that nothing was applied. For UNAVAILABLE, docs/apps.md
says to send the write again, and the error's own text says "try again".

Cause: with `syncUrl`, `execute` pulls after each write, and throws the pull's error as the write's. The
route for frames in crates/gateway/src/database/sync.rs passes on the lake's UNAVAILABLE. The manual says
only that pulls need the lake. A transaction of such a client fails too, as it idles out during that pull (P9).

With --control, the lake stays up.
"""

from harness import SEND_AGAIN, cluster, finish
from live_kit import CONTROL, LIBSQL_JS, Phone
from nodes import find, kill

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE payments(id INTEGER PRIMARY KEY, cents)")
    c.create("acme", "field")
    replica = Phone(c, LIBSQL_JS, "acme/schema/1")
    replica.pull()
    if not CONTROL:
        kill(find(c, "lake"))
    for _ in range(3):
        refusal = replica.refusal("INSERT INTO payments(cents) VALUES (500)")
        if not any(code in refusal for code in SEND_AGAIN):
            break
    [[count]] = c.rows("acme", "SELECT count(*) FROM payments")
    finish(
        count <= 1, f"the home has {count} payments, and the last try got: {refusal or 'success'}"
    )
