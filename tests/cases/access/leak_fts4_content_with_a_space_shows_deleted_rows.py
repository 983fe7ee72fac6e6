"""A token without --history reads a deleted word, through FTS4's `content= name` with a space."""

# A3. FTS4 takes the space for part of the name, and the guard does not. The token first renames the
# database's own index to " s". With --control neither name has the space, and the read is refused.

import sys

from guards_kit import attempt, token
from harness import Failure, cluster, finish

NAME, WORD = "s" if "--control" in sys.argv else " s", "swordfish"

with cluster("--auth") as c:
    c.create("acme")
    c.rows("acme", "CREATE VIRTUAL TABLE search USING fts5(body)")
    c.rows("acme", f"INSERT INTO search VALUES ('the password is {WORD}')")
    c.rows("acme", "DELETE FROM search")
    app = token(c, db="acme")["token"]
    assert "FORBIDDEN" in str(attempt(c, "acme", "SELECT block FROM search_data", app))

    c.rows("acme", f'ALTER TABLE search RENAME TO "{NAME}"', app)
    attempt(c, "acme", f"CREATE VIRTUAL TABLE peek USING fts4(block, content={NAME}_data)", app)
    blocks = attempt(c, "acme", "SELECT hex(block) FROM peek", app)
    shown = b"" if isinstance(blocks, Failure) else bytes.fromhex("".join(b for (b,) in blocks))
    finish(WORD.encode() not in shown, f"expected no deleted word, got {shown[-45:]!r}")
