"""A listener with no version keeps a dropped column's values, when a later release adds a column of that name.

Promise: docs/live.md, "If your URL names no version, the stream ends at a release that ... reuses or brings back a
name". The new column has no default and nothing is renamed, so the README's known issue doesn't cover it.

journal/bugs/listener-and-replica-misled-by-a-release.md has the cause.

An error that ends the stream is accepted. With --control one release makes both changes.
"""

from harness import Failure, cluster, finish
from streams_kit import CONTROL, Mirror, database_events

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, state TEXT)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'boiler', 'paid')")
    if CONTROL:
        c.publish("field", 2, "ALTER TABLE jobs DROP state; ALTER TABLE jobs ADD state TEXT")
    else:
        c.publish("field", 2, "ALTER TABLE jobs DROP state")
        c.rows("acme", "INSERT INTO jobs VALUES (2, 'roof')")
        c.publish("field", 3, "ALTER TABLE jobs ADD state TEXT")
    c.rows("acme", "INSERT INTO jobs VALUES (3, 'pump', 'TX')")
    try:
        events = database_events(c, "acme", 0)
    except Failure as failure:
        finish(failure.code == "PAST_RETENTION", f"the listener was told: {failure}")
    mirror = Mirror()
    for event in events:
        mirror.apply(event)
    got, expected = mirror.rows("jobs", "id", "state"), c.rows("acme", "SELECT id, state FROM jobs")
    finish(got == expected, f"the listener has {got}, and the home {expected}")
