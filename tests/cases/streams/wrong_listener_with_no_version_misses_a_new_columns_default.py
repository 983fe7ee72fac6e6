"""A listener whose URL names no version isn't told of a new column's default, and its stream doesn't end.

Promise: docs/live.md says that a stream ends with PAST_RETENTION if "events can't express the next change".
A rename has no event either. journal/bugs/listener-and-replica-misled-by-a-release.md says why both go on.

An error that ends the stream is accepted. With --control the column has no default.
"""

from harness import Failure, cluster, finish
from streams_kit import CONTROL, Mirror, database_events

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    c.publish(
        "field", 2, "ALTER TABLE jobs ADD state TEXT" + ("" if CONTROL else " DEFAULT 'open'")
    )
    c.rows("acme/schema/2", "INSERT INTO jobs VALUES (2, 'done')")
    try:
        events = database_events(c, "acme", 0)
    except Failure as failure:
        finish(failure.code == "PAST_RETENTION", f"the listener was told: {failure}")
    mirror = Mirror()
    for event in events:
        mirror.apply(event)
    got, expected = mirror.rows("jobs", "id", "state"), c.rows("acme", "SELECT id, state FROM jobs")
    finish(got == expected, f"the listener has {got}, and the home {expected}")
