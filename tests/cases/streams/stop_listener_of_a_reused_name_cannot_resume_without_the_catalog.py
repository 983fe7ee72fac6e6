"""Under a reused name, a plain LSN that no earlier database reached is refused while the catalog is away.

Promise F1. In the control, no link is cut.
"""

import time

from harness import Failure, finish
from nodes import dev, find, three_regions, through
from streams_kit import CONTROL, events, last_lsn

with three_regions("--lakes", 1, "--edge-threads", 2) as c:
    c.cli("status", "--wait", 60).check_returncode()
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.manage("DELETE", "databases/acme")
    c.create("acme", "field")
    edge = next(through(c, it) for it in find(c, c.region) if it["role"] == "edge")
    for _ in range(5):
        edge.rows("acme", "INSERT INTO jobs DEFAULT VALUES")
    cursor = last_lsn(edge, "acme")
    c.lake("field", "SELECT 1")
    time.sleep(4)

    links = [("us-east", "eu-west"), ("us-east", "ap-south"), ("eu-west", "ap-south")]
    for link in [] if CONTROL else links:
        dev(c, "cut", *link)
    time.sleep(5)
    edge.rows("acme", "INSERT INTO jobs DEFAULT VALUES")
    try:
        heard = next(events(edge.url, "/db/acme/changes", str(cursor), c.token), None)
    except Failure as failure:
        finish(False, f"the listener was refused: {failure}")
    finish(bool(heard and heard[2].get("lsn") == cursor + 1), f"the listener heard {heard}")
