"""Dropping one column silently changes another, stored one at the home, and the lake is not told."""

# V3 (SQLite's DROP COLUMN keeps stored values), P2 and P6. When the last version that knows a dropped column is
# retired, schema/src/upgrade/rebuild.rs copies the table and lets SQLite compute its stored columns again, now without
# the JSON subtype that the inserted value had. `computes_values` says that nothing can have changed, so no change is
# sent. Changing the default of an added column does the same. In the control, version 1 is not retired.

import sys

from harness import cluster, finish, now

with cluster("--lakes", 1) as c:
    c.publish(
        "app",
        1,
        "CREATE TABLE events(id INTEGER PRIMARY KEY, body TEXT, unused,"
        " envelope TEXT AS (json_object('body', body)) STORED)",
    )
    c.create("acme", "app")
    c.rows("acme", "INSERT INTO events(id, body) VALUES (1, json_object('job', 7))")
    ask = "SELECT envelope FROM events"
    before = c.rows("acme", ask)
    retire = {} if "--control" in sys.argv else {"retire_before": 2}
    c.manage(
        "PUT", "apps/app/versions/2", {"sql": "ALTER TABLE events DROP COLUMN unused"} | retire
    )
    after = c.rows("acme", ask)
    lake = c.manage("POST", "lake/query", {"app": "app", "sql": ask, "at": now()})["rows"]
    finish(before == after == lake, f"the home had {before} and has {after}; the lake has {lake}")
