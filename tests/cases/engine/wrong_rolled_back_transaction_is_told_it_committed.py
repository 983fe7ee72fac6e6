"""A transaction that was rolled back is told that it "has committed", and not to run it again."""

# E2, and docs/apps.md ("the transaction has committed" is for a COMMIT whose reply was lost).
# engine/src/side.rs:150 (`mark_commit`) marks the transaction that a request names if the request wrote
# anything at all. So `ROLLBACK; INSERT INTO errors …` in one request marks it. A client that lost
# that reply, and ends its transaction again, is told that its payment is in, and never makes it.
# In the control, the request is the ROLLBACK alone.

import sys

from edge_kit import Stream
from harness import cluster, finish

with cluster("--lakes", 1) as c:
    c.create("acme")
    s = Stream(c, "acme")
    s.must("CREATE TABLE payments(invoice)", "CREATE TABLE errors(text)")
    s.must("BEGIN", "INSERT INTO payments VALUES (1)")
    baton = s.baton
    s.must(
        "ROLLBACK",
        *([] if "--control" in sys.argv else ["INSERT INTO errors VALUES ('will retry')"]),
    )
    s.baton = baton  # the reply was lost

    (again,) = s.send("ROLLBACK")
    got = c.rows("acme", "SELECT count(*) FROM payments")[0][0]
    finish(
        "has committed" not in repr(again),
        f"the second ROLLBACK got {again!r}, with {got} payments made",
    )
