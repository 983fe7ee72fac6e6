"""From Python, `execute("ROLLBACK")` of a lost transaction is refused for ever, with "send ROLLBACK"."""

# docs/apps.md: its statements fail "until you send ROLLBACK or are told that its COMMIT failed".
# The client describes each statement first, and hrana/src/ending.rs:23 takes no `describe` for an
# ending, so neither ROLLBACK nor COMMIT gets past it. Only the method `rollback()` gets out.

import sys
import time
from contextlib import suppress

from clients_kit import python_client
from harness import Failure, cluster, finish

with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE entries(what)")
    client = python_client(c, "acme")
    client.execute("BEGIN")
    client.execute("INSERT INTO entries VALUES (1)")
    if "--control" not in sys.argv:
        time.sleep(6.5)
    for sql in ("COMMIT", "ROLLBACK", "ROLLBACK"):
        with suppress(Failure):
            client.execute(sql)
    try:
        client.execute("SELECT 1")
    except Failure as failure:
        finish(False, f"expected a read to work after COMMIT and two ROLLBACKs, got {failure}")
    finish(True, "the connection serves again")
