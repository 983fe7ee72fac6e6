"""A repeated COMMIT that meets one UNAVAILABLE is next told that its committed transaction rolled back."""

# docs/apps.md: "A COMMIT that follows a COMMIT whose reply was lost gets OUTCOME_UNKNOWN". The repeat
# meets an edge that is cut off, gets UNAVAILABLE ("send it again") and a baton that says "lost, and
# has not committed". hrana/src/standing.rs:100 then replaces the home's "has committed" with CONFLICT,
# "start it again from BEGIN". A client that does so applies it twice. The control has no outage.

import sys

from edge_kit import Stream
from harness import SEND_AGAIN, Failure, cluster, finish, until
from nodes import dev, find, leader, through

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE payments(amount)")
    home = leader(c, "acme")
    edge = next(it for it in find(c, "edge") if it["name"] != home["name"])
    near = through(c, edge)
    stream = Stream(near, "acme")
    stream.must("BEGIN", "INSERT INTO payments VALUES (100)")
    baton = stream.baton
    stream.must("COMMIT")
    stream.baton = baton  # the reply was lost

    if "--control" not in sys.argv:
        for other in find(c, "edge"):
            if other["name"] != edge["name"]:
                dev(c, "cut", edge["name"], other["name"])
        until(lambda: False, 4)
        (told,) = stream.send("COMMIT")
        assert isinstance(told, Failure) and told.code in SEND_AGAIN, told
        dev(c, "heal")
    got = near.rows("acme", "SELECT amount FROM payments")
    (told,) = stream.send("COMMIT")
    is_true = not isinstance(told, Failure) or told.code == "OUTCOME_UNKNOWN"
    finish(is_true, f"expected OUTCOME_UNKNOWN, as the table has {got}, got {told}")
