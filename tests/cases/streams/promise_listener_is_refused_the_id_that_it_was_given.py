"""A listener that gives its event's id back as it came is refused, if it began while the catalog was away.

F1, and docs/live.md: "If an earlier database had the name, ids are such as `118-db42`". A node that has
restarted and can't reach the catalog gives plain ids for the whole life of the stream. They are refused
with PAST_RETENTION once the catalog is back, so a browser's `EventSource` closes and must reload.

Cause: the last arm of `Follower::identify` in crates/live/src/namesakes.rs takes a timeout for a first name.

With --control, the region is not cut off.
"""

import time

import nodes
from harness import Failure, finish, until
from streams_kit import CONTROL, events

with nodes.three_regions() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    for _ in range(20):
        c.rows("acme", "INSERT INTO jobs VALUES (NULL)")
    c.manage("DELETE", "databases/acme")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (NULL)")

    edge = nodes.find(c, c.region)[2:]
    nodes.kill(edge)
    for other in [] if CONTROL else {it["region"] for it in nodes.find(c, "edge")} - {c.region}:
        nodes.dev(c, "cut", c.region, other)
    nodes.start(c, edge)
    near = nodes.through(c, edge[0])
    time.sleep(5)
    near.rows("acme", "INSERT INTO jobs VALUES (NULL)")
    given = next(events(near.url, "/db/acme/changes?after=0"))[1]
    nodes.dev(c, "heal")
    assert until(lambda: c.cli("status").returncode == 0, 60)

    try:
        event = next(events(c.url, "/db/acme/changes", given))[2]
    except Failure as failure:
        finish(False, f"the id {given} was refused with {failure}")
    finish(event["lsn"] == 2, f"after the id {given} came record {event['lsn']}")
