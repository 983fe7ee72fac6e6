"""A script that ends with PRAGMA foreign_keys = OFF gets BAD_REQUEST, though all of it has committed."""

# E1. hrana/src/foreign_keys.rs:45 puts the error in place of the whole `sequence`'s result after the
# home has committed it. The message says to send it as one script, which it was. These are the
# requests of `executeMultiple` in `@libsql/client`. The control leaves the pragma out.

import sys

from clients_kit import CLOSE
from edge_kit import Stream
from harness import cluster, finish

SCRIPT = "BEGIN; INSERT INTO payments VALUES (100); COMMIT;"
SCRIPT += "" if "--control" in sys.argv else " PRAGMA foreign_keys = OFF;"

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE payments(amount)")
    result = Stream(c, "acme").post([{"type": "sequence", "sql": SCRIPT}, CLOSE])[0]
    got = c.rows("acme", "SELECT amount FROM payments")
    want = [] if result["type"] == "error" else [[100]]
    finish(got == want, f"expected {want} after {result.get('error', 'success')}, got {got}")
