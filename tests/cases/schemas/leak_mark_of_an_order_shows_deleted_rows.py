"""A read-only token without --history reads a deleted row's words, by the new mark for `*`."""

# A3. The guard on an index's own tables goes by the names in a statement (engine/src/remnants.rs:97).
# SQLite now takes "__hidden__order_11:search_data" for search_data on every connection
# (sqlite/src/stars.rs), and an app's clients are refused that name only if it isn't in single
# quotes. In the control the table has its plain name.

import sys

from guards_kit import attempt, token
from harness import Failure, cluster, finish, now

TABLE = "search_data" if "--control" in sys.argv else "'__hidden__order_11:search_data'"
WORD = "swordfish"

with cluster("--auth", "--lakes", 1) as c:
    c.publish("crm", 1, "CREATE VIRTUAL TABLE search USING fts5(body);")
    c.create("acme", "crm")
    c.rows("acme", f"INSERT INTO search VALUES ('the password is {WORD}')")
    earlier = now()
    c.rows("acme", "DELETE FROM search")
    reader = token(c, db="acme", read_only=True)["token"]
    assert "FORBIDDEN" in str(attempt(c, f"acme/at/{earlier}", "SELECT * FROM search", reader))

    blocks = attempt(c, "acme", f"SELECT hex(block) FROM {TABLE}", reader)
    shown = b"" if isinstance(blocks, Failure) else bytes.fromhex("".join(b for (b,) in blocks))
    finish(WORD.encode() not in shown, f"expected no deleted word, got {shown[-45:]!r}")
