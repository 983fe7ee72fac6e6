"""Under a reused name, a stream that began while the catalog was away keeps ids that are refused.

F1. Its node had restarted in a region that was cut off, so it knew nothing of the name.
"""

from urllib.request import urlopen

import nodes
from harness import Failure, finish, until
from streams_kit import events, ids

with nodes.three_regions() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.manage("DELETE", "databases/acme")
    c.create("acme", "field")
    near = nodes.restarted_while_cut_off(c)
    near.rows("acme", "INSERT INTO jobs VALUES (NULL)")
    given = ids(urlopen(f"{near.url}/db/acme/changes?after=0", timeout=30))
    assert [next(given) for _ in range(3)] == ["0", "1", "2"]
    nodes.dev(c, "heal")
    assert until(lambda: c.cli("status").returncode == 0, 60)

    last = next(given, "1")
    c.rows("acme", "INSERT INTO jobs VALUES (NULL)")
    try:
        event = next(events(c.url, "/db/acme/changes", last))[2]
    except Failure as failure:
        finish(False, f"the id {last} was refused with {failure}")
    finish(event["lsn"] == 3, f"after the id {last} came record {event['lsn']}")
