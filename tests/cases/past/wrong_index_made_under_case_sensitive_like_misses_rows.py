"""An index that is made under case_sensitive_like misses rows that the past finds."""

# P4, H1, and docs/sql.md: the pragma holds "only for the session that sets" it. CREATE INDEX fills
# the new index before that is on the table's list. A refusal of the CREATE INDEX passes.

import sys

from edge_kit import Stream, attempt
from harness import cluster, finish, now

ASK = "SELECT count(*) FROM tags WHERE name LIKE 'a%'"

with cluster("--lakes", 1) as c:
    c.create("acme")
    session = Stream(c, "acme")
    session.must("CREATE TABLE tags(name)", "INSERT INTO tags VALUES ('Ab'), ('ac')")
    if "--control" not in sys.argv:
        session.must("PRAGMA case_sensitive_like = ON")
    session.send("CREATE INDEX early ON tags(name) WHERE name LIKE 'a%'")

    got = [c.rows("acme", ASK), c.rows(f"acme/at/{now()}", ASK)]
    deleted = attempt(c, "acme", "DELETE FROM tags WHERE rowid = 1")
    finish(
        got == [[[2]], [[2]]] and deleted == [],
        f"expected 2 rows at the home and in the past, got {got}, and a DELETE gave {deleted}",
    )
