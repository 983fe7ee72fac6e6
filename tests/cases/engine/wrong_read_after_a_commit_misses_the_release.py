"""A read or a read-only transaction that follows a COMMIT in one request ignores a release."""

# P3, "a client that names no version gets the newest", and docs/sql.md: "a request that commits it
# and then writes, or begins another, fails as a whole with CONFLICT". Only writes and writers' BEGINs
# look at `later_upgrade` (engine/src/request.rs:86, runner/mod.rs:132). So after publishing has
# returned, a new read gets the old columns, and the rows that the release deletes. In the control,
# the reads have a request of their own.

import sys

from edge_kit import Stream
from harness import Failure, cluster, finish

with cluster("--lakes", 1) as c:
    got = {}
    for app, reads in {"plain": [], "readonly": ["BEGIN READONLY"]}.items():
        c.publish(app, 1, "CREATE TABLE cards(number TEXT);")
        c.create(app, app)
        s = Stream(c, app)
        s.must("BEGIN", "INSERT INTO cards VALUES ('4111')")
        c.publish(app, 2, "DELETE FROM cards;")
        if "--control" in sys.argv:
            s.must("COMMIT")
        else:
            reads = ["COMMIT", *reads]
        got[app] = s.send(*reads, "SELECT * FROM cards")[-1]
    holds = all(it == [] or isinstance(it, Failure) for it in got.values())
    finish(holds, f"expected no rows or a refusal, got {got}")
