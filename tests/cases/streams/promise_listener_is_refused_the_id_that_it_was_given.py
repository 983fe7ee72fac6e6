"""A listener that gives its event's id back as it came is refused, if it began while the catalog was away.

F1. The home knows how far the name's earlier databases went, so the ids need no catalog.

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
    _, given, start = next(events(near.url, "/db/acme/changes"))
    near.rows("acme", "INSERT INTO jobs VALUES (NULL)")
    nodes.dev(c, "heal")
    assert until(lambda: c.cli("status").returncode == 0, 60)

    try:
        event = next(events(c.url, "/db/acme/changes", given))[2]
    except Failure as failure:
        finish(False, f"the id {given} was refused with {failure}")
    finish(event["lsn"] == start["lsn"] + 1, f"after the id {given} came record {event['lsn']}")
