"""In a region that is cut off, a listener with an admin's or an app's token can't resume at another edge.

The database's name has never been used before, and the same edge serves its reads and writes. The
listener is refused for as long as the catalog is away. Tidewater 0.4.0 resumes it.

Promise: F1, a listener resumes at any node. P9, a region that reaches neither the lake nor the catalog
serves until its lease ends. docs/live.md gives `UNAVAILABLE` only if the home or the lake is needed.

Cause: crates/live/src/namesakes.rs, `identify` reads the catalog for every plain cursor, unless this
node has had a listener of this database since it started. In the control, no link is cut.
"""

import time

from harness import Failure, finish
from nodes import dev, find, three_regions, through
from streams_kit import CONTROL, events, last_lsn

with three_regions("--auth", "--lakes", 1, "--edge-threads", 2) as c:
    c.cli("status", "--wait", 60).check_returncode()
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    first, second, _ = (through(c, it) for it in find(c, c.region) if it["role"] == "edge")
    start = last_lsn(first, "acme")
    second.rows("acme", "INSERT INTO jobs VALUES (1)")
    cursor = next(events(first.url, "/db/acme/changes", str(start), c.token))[1]

    for other in [] if CONTROL else ["eu-west", "ap-south", "lake"]:
        dev(c, "cut", c.region, other)
    time.sleep(5)
    second.rows("acme", "INSERT INTO jobs VALUES (2)")
    refusals, deadline = list[str](), time.monotonic() + 30
    while time.monotonic() < deadline:
        assert second.rows("acme", "SELECT id FROM jobs") == [[1], [2]]
        try:
            for _, _, event in events(second.url, "/db/acme/changes", cursor, c.token):
                finish(event["changes"][0]["key"] == {"id": 2}, f"the listener heard {event}")
            refusals.append("no reply")
        except Failure as failure:
            refusals.append(str(failure))
        time.sleep(1)
    finish(False, f"the edge served SQL, but refused all {len(refusals)} resumes: {refusals[-1]}")
