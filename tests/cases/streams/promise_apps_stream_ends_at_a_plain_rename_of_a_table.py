"""An app's stream ends at a table's rename to a new name, if an older release reused a column's name.

F4, and docs/live.md: "A rename to a new name has no event, so follow it when `app_version` rises". The
consumer here loaded its tables after the reuse, yet it is told that a release has replaced that column.

Cause: `NewNames::since` in crates/schema/src/following.rs looks the table up only by its new name, so it
takes all its columns' names for new ones, and `reused_from` then finds the reuse in any earlier version.

With --control, the older release gives its column a new name.
"""

from harness import Failure, cluster, finish
from streams_kit import CONTROL, app_events

COLUMN = "holder" if CONTROL else "owner"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, owner TEXT)")
    c.create("acme", "field")
    c.publish("field", 2, f"ALTER TABLE jobs DROP owner; ALTER TABLE jobs ADD {COLUMN} DEFAULT 0")
    c.rows("acme/schema/2", "INSERT INTO jobs VALUES (1, 7)")
    c.lake("field", "SELECT * FROM jobs")
    cursor = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]

    c.publish("field", 3, "ALTER TABLE jobs RENAME TO tasks")
    c.rows("acme/schema/3", "INSERT INTO tasks VALUES (2, 8)")
    try:
        sent = app_events(c, "field", cursor)
    except Failure as failure:
        finish(False, f"the stream ended with {failure}")
    rows = [change["row"] for it in sent for change in it[2].get("changes", [])]
    finish({"id": 2, COLUMN: 8} in rows, f"the stream went on with {rows}")
