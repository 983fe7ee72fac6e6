"""Before an update is finalized, a reused name's listener gets ids such as `2-db42`, which 0.4.0 refuses.

Promises G4 and F1. With --control, the name has not been used before.
"""

import os

from harness import cluster, finish
from streams_kit import CONTROL, events

os.environ["TIDEWATER_SPEAKS"] = "1-2"
with cluster() as c:
    if not CONTROL:
        c.create("acme")
        c.manage("DELETE", "databases/acme")
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id)")
    _, given, first = next(events(c.url, "/db/acme/changes", "0", c.token))
    _, _, second = next(events(c.url, "/db/acme/changes", given, c.token))
    assert second["lsn"] == first["lsn"] + 1, second
    finish(given == str(first["lsn"]), f"record {first['lsn']} has the id {given}")
