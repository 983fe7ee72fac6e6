"""After a release gives a column's name to a new one, an app's stream leaves its consumer the old values.

The same lower bound in SQL is refused with `PAST_RETENTION`. The stream goes on with no update or error.

Promise: docs/live.md, a stream resumes "through failovers, moves and releases", and a table must be loaded
again only "If a release changes a table's key, or reuses its name". H11, no consumer silently keeps old rows.

Cause: crates/history/src/feed/app.rs, `Stream::next_window` passes from one version to the next with none
of the checks that a query of history makes of its lower bound.
"""

from harness import Failure, cluster, finish
from streams_kit import CONTROL, Mirror, app_events, events

DEFAULT = " DEFAULT 0" if CONTROL else ""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, owner TEXT);")
    cursor = next(events(c.url, "/v1/apps/field/changes"))[1]
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'Ann')")
    sent = app_events(c, "field", cursor)

    c.publish(
        "field", 2, f"ALTER TABLE jobs DROP owner; ALTER TABLE jobs ADD owner INTEGER{DEFAULT};"
    )
    c.rows("acme/schema/2", "INSERT INTO jobs VALUES (2, 42)")
    try:
        sent += app_events(c, "field", sent[-1][1])
    except Failure as failure:
        finish(
            failure.code == "PAST_RETENTION" and not CONTROL, f"the consumer was told: {failure}"
        )
    mirror = Mirror()
    for name, _, event in sent:
        if name == "message":
            mirror.apply(event)
    got = mirror.rows("jobs", "id", "owner")
    expected = c.lake("field", "SELECT id, owner FROM jobs ORDER BY id")
    finish(got == expected, f"the consumer has {got}, and the lake {expected}")
