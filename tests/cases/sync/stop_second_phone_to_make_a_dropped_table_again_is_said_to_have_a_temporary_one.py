"""A phone that drops a table, pushes and makes it again is refused for "a temporary table", if another made it first.

Y1 and E2: there is no temporary table. The error says not to pull, and to give up the file, though a pull mends it.

Cause: `guards` in crates/sync/src/hazards.rs adds `is_not_temporary` if the file's origin has the table. `Pusher::learn`
never takes a pushed DROP TABLE out of that.

With --control, no other phone makes the table.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

CREATE = "CREATE TABLE IF NOT EXISTS drafts(id TEXT PRIMARY KEY)"

with cluster() as c:
    c.create("acme")
    c.rows("acme", CREATE)
    phone = Phone(c, TURSO_JS, "acme")
    assert not phone.refusal("DROP TABLE drafts", "push")
    if not CONTROL:
        assert not Phone(c, TURSO_JS, "acme", "other").refusal(CREATE, "push")
    refusal = phone.refusal(CREATE, "INSERT INTO drafts VALUES ('a')", "push")
    finish(
        not refusal and c.rows("acme", "SELECT * FROM drafts") == [["a"]],
        refusal or "it was pushed",
    )
