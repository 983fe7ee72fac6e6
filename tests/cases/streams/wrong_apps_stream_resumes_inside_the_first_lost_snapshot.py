"""After the store is put back, an app's stream takes a cursor inside the first lost snapshot.

Promise F4, and docs/recovery.md: a consumer that has read lost snapshots gets PAST_RETENTION.
With --control, the cursor is one snapshot later.
"""

import time
from itertools import count

from connectors_kit import settle
from harness import Failure, cluster, finish
from nodes import ask_lake, back_up, find, kill, put_back, start
from streams_kit import CONTROL, app_events

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    settle(c, "field")
    first = ask_lake(c, "field", "SELECT * FROM jobs")["snapshot"]
    back_up(store := find(c, "store"))
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    [event] = [data for name, _, data in app_events(c, "field", first) if name == "message"]
    c.rows("acme", "DELETE FROM jobs")
    settle(c, "field")
    time.sleep(3)  # A younger copy of the store is not promised to be noticed.

    stopped = store + [it for it in find(c, "lake") if it["role"] == "lake"]
    kill(stopped)
    put_back(store)
    start(c, stopped)
    c.manage("POST", "lake/reseed", {})
    settle(c, "field")

    def is_lost(snapshot: int) -> bool:
        assert snapshot <= event["snapshot"], "the event's snapshot was kept"
        return "PAST_RETENTION" in ask_lake(c, "field", "SELECT 1", snapshot).get("failure", "")

    # Chance decides whether the first lost snapshot had the write, so the cursor is made as if it did.
    cursor = f"{next(filter(is_lost, count(first))) + CONTROL}-{event['db_id']}-{event['lsn']}"
    try:
        app_events(c, "field", cursor)
    except Failure as failure:
        finish(failure.code == "PAST_RETENTION", f"{cursor} is refused: {failure}")
    finish(False, f"{cursor} resumed, though its snapshot is lost")
