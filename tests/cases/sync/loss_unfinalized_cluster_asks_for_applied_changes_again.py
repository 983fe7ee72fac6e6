"""Until an update is finalized, a client is told its true cursor, since a node of 0.4.0 applies all that it is sent.

The nodes stand in for such a cluster, which takes a build with debug assertions. Its files have no notes, and
their changes to a table with no primary key must still be pushed. With --control, there is no such change.
"""

import os

from harness import cluster, finish, until
from live_kit import CONTROL, TURSO_JS, Phone

NOTES = "SELECT name FROM sqlite_schema WHERE name GLOB 'turso_tw_sync_*'"
CURSORS = """SELECT DISTINCT coalesce(change_id->>'$.marks[0].change', change_id)
FROM turso_sync_last_change_id"""

os.environ["TIDEWATER_SPEAKS"] = "1-2"
with cluster() as c:
    opened: list[tuple[str, Phone]] = []

    def opens_without_notes() -> bool:
        c.create(name := f"acme-{len(opened)}")
        c.rows(name, "CREATE TABLE tags(tag TEXT)")
        opened.append((name, Phone(c, TURSO_JS, name, name)))
        return not opened[-1][1].sql(NOTES)

    # A lake node that has just started may not have heard from the catalog yet.
    assert until(opens_without_notes, 30)
    db, phone = opened[-1]
    phone.sql("INSERT INTO tags VALUES ('a'), ('b')")
    phone.push()
    if len(cursors := c.rows(db, CURSORS)) != 1:
        finish(False, f"the cursor that the client is told is not its own: {cursors}")
    refusal = "" if CONTROL else phone.refusal("DELETE FROM tags WHERE tag = 'a'", "push")
    wanted = [["a"], ["b"]] if CONTROL else [["b"]]
    rows = c.rows(db, "SELECT tag FROM tags")
    finish(rows == wanted, f"the home has {rows}, and the app was told: {refusal}")
