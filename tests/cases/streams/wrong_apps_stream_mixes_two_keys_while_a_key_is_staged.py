"""While a change of key is staged, an app's stream sends inserts under the old key and deletes under the new.

A consumer keeps the deleted rows. If the version is withdrawn it keeps them for good, and no
`app_version` that it ever saw had another key, so nothing tells it to load the table again.

Promise: docs/live.md, an event uses the tables and columns of its `app_version`, and `key` "has `rowid`
if the table has no key". ST6, an app's stream keeps the last released version until a stage ends.

Cause: crates/history/src/feed/app.rs, `send_transaction` has nothing like the `check_keys` of a database's
stream, and `RowChange::primary_key` in crates/live/src/transaction.rs gives a delete its record's key.
"""

from harness import Failure, cluster, finish
from streams_kit import CONTROL, Mirror, app_events, events

KEY = "" if CONTROL else ", PRIMARY KEY (job, tag)"
REBUILD = f"""
CREATE TABLE new_tags(job INT, tag TEXT{KEY});
INSERT INTO new_tags SELECT job, tag FROM tags;
DROP TABLE tags;
ALTER TABLE new_tags RENAME TO tags;
"""

with cluster() as c:
    migrations = c.folder / "migrations"
    migrations.mkdir()
    (migrations / "1_tags.sql").write_text("CREATE TABLE tags(job INT, tag TEXT);")
    c.cli("schema", "publish", "field", migrations).check_returncode()
    start = next(events(c.url, "/v1/apps/field/changes"))[1]
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO tags VALUES (7, 'late'), (7, 'urgent')")

    (migrations / "2_key.sql").write_text(REBUILD)
    c.cli("schema", "publish", "field", migrations, "--stage", "acme").check_returncode()
    c.rows("acme/schema/2", "DELETE FROM tags WHERE tag = 'urgent'")
    c.cli("schema", "rollout", "field", "--withdraw").check_returncode()
    expected = c.rows("acme/schema/3", "SELECT * FROM tags")

    try:
        sent = [data for name, _, data in app_events(c, "field", start) if name == "message"]
    except Failure as failure:
        finish(
            failure.code == "PAST_RETENTION" and not CONTROL, f"the consumer was told: {failure}"
        )
    mirror = Mirror()
    for event in sent:
        mirror.apply(event)
    keys = [
        (event["app_version"], it["op"], it["key"]) for event in sent for it in event["changes"]
    ]
    got = mirror.rows("tags", "job", "tag")
    finish(got == expected, f"the consumer has {got}, and the home {expected}. It was sent {keys}")
