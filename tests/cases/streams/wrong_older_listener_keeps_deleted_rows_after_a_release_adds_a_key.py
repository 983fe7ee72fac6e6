"""After a release changes a table's key, an older version's listener gets deletes that match no row.

Inserts come under its own version's key, here `rowid`, and deletes under the new version's. So it keeps
deleted rows, and gets no error. Nor does it get one when two rows come under one key.

Promise: docs/live.md. `key` is "The primary key. It has `rowid` if the table has no key", in the tables
"of the version in the URL", and a record that "can't be told by the listener's primary key" ends the
stream with `PAST_RETENTION`.

Cause: crates/live/src/events.rs, `check_keys` lets these records pass, as their rowids would do. But
`RowChange::primary_key` in transaction.rs gives a delete the stored key, and `key` then adds no rowid.
"""

from harness import Failure, cluster, finish
from streams_kit import CONTROL, Mirror, database_events

KEY = "" if CONTROL else ", PRIMARY KEY (job, tag)"
REBUILD = f"""
CREATE TABLE new_tags(job INT, tag TEXT{KEY});
INSERT INTO new_tags SELECT job, tag FROM tags;
DROP TABLE tags;
ALTER TABLE new_tags RENAME TO tags;
"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE tags(job INT, tag TEXT);")
    c.create("acme", "field")
    c.publish("field", 2, REBUILD)
    c.rows("acme/schema/2", "SELECT 1")
    c.rows("acme/schema/1", "INSERT INTO tags VALUES (7, 'late'), (7, 'urgent')")
    c.rows("acme/schema/1", "DELETE FROM tags WHERE tag = 'urgent'")
    try:
        events = database_events(c, "acme/schema/1", 0)
    except Failure as failure:
        finish(
            failure.code == "PAST_RETENTION" and not CONTROL, f"the listener was told: {failure}"
        )
    mirror = Mirror()
    for event in events:
        mirror.apply(event)
    keys = [(it["op"], it["key"]) for event in events for it in event["changes"]]
    got, expected = mirror.rows("tags", "job", "tag"), c.rows("acme/schema/1", "SELECT * FROM tags")
    finish(got == expected, f"the listener has {got}, and the home {expected}. It was sent {keys}")
