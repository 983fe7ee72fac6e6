"""After a release renames a column, a database's own view fails in an older version's replica.

The home answers the same query at the same URL.

Promise: docs/live.md, "the phone syncs at that version until it is retired" (Y2, Y3), and
docs/schema-changes.md, "Own objects follow the app's renames" while older clients "keep the old name".

Cause: crates/history/src/synced.rs, `write` puts the database's own objects, which are in the newest
version's names, beside the app's tables in the names of the URL's version.
"""

from harness import cluster, finish
from live_kit import CONTROL, LIBSQL_JS, Phone

QUERY = "SELECT * FROM open_jobs"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, state TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'pump', 'open')")
    c.rows("acme", "CREATE VIEW open_jobs AS SELECT id, title FROM jobs WHERE state = 'open'")
    replica = Phone(c, LIBSQL_JS, "acme/schema/1")
    replica.pull()

    c.publish(
        "field",
        2,
        "ALTER TABLE jobs ADD status;" if CONTROL else "ALTER TABLE jobs RENAME state TO status;",
    )
    c.rows("acme/schema/2", "UPDATE jobs SET title = 'valve'")
    got = replica.refusal("pull", QUERY) or replica.sql(QUERY)
    expected = c.rows("acme/schema/1", QUERY)
    finish(got == expected, f"after sync() the replica gives {got}, and its home {expected}")
