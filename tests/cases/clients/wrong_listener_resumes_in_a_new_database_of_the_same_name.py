"""A cursor of a deleted database must not lead on into a new one that has taken its name.

A database's own token is refused there, but an admin's or an app's fits both. In the control,
the database isn't deleted.
"""

import json
import sys
import urllib.error

from harness import DIRECT, cluster, finish

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    heard, cursor = [1], c.manage("GET", "databases/acme")["lsn"]
    if "--control" not in sys.argv:
        c.manage("DELETE", "databases/acme")
        c.create("acme", "field")
    for job in (2, 3):
        c.rows("acme", f"INSERT INTO jobs VALUES ({job})")
    held = [job for [job] in c.rows("acme", "SELECT id FROM jobs")]
    try:
        with DIRECT.open(f"{c.url}/db/acme/changes?after={cursor}", timeout=60) as lines:
            events = (json.loads(line[5:]) for line in lines if line.startswith(b"data:"))
            while 3 not in heard:
                heard += [change["key"]["id"] for change in next(events)["changes"]]
    except urllib.error.HTTPError as refusal:
        finish(refusal.code in (404, 410), f"the cursor is refused with {refusal.code}")
    finish(heard == held, f"the listener went on, and has {heard} where the home has {held}")
