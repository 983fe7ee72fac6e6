"""After the store is put back, a feed goes on from a lost moment if its bound is on `_time` or in a subquery, and keeps deleted rows.

Promise H3, and docs/recovery.md: a consumer that has read lost snapshots gets PAST_RETENTION.
With --control, the bound is the plain `_snapshot > N`, and is refused.
"""

import time

from connectors_kit import CONTROL, settle
from harness import Failure, cluster, finish, now
from nodes import ask_lake, back_up, find, kill, put_back, start

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    settle(c, "field")
    back_up(store := find(c, "store"))
    time.sleep(2)
    c.rows("acme", "INSERT INTO jobs VALUES (2)")
    loaded = c.lake("field", "SELECT id FROM jobs", moment := now())
    snapshot = ask_lake(c, "field", "SELECT id FROM jobs")["snapshot"]
    c.rows("acme", "DELETE FROM jobs WHERE id = 2")
    settle(c, "field")
    time.sleep(3)

    stopped = store + [it for it in find(c, "lake") if it["role"] == "lake"]
    kill(stopped)
    put_back(store)
    start(c, stopped)
    c.manage("POST", "lake/reseed", {})
    table = {key for (key,) in c.lake("field", "SELECT id FROM jobs")}

    bounds = [f"_time > '{moment}'", f"_snapshot > (SELECT {snapshot})"]
    wrong = []
    for bound in [f"_snapshot > {snapshot}"] if CONTROL else bounds:
        copy = {key for (key,) in loaded}
        try:
            feed = f"SELECT _op, id FROM history.jobs WHERE {bound} ORDER BY _db_id, _lsn, _seq"
            for op, key in c.lake("field", feed):
                (copy.discard if op == "delete" else copy.add)(key)
        except Failure as failure:
            assert failure.code == "PAST_RETENTION", failure
            continue
        if copy != table:
            wrong.append(f"{bound} leaves the consumer {copy}, and the table has {table}")
    finish(not wrong, "; ".join(wrong) or "each bound was refused, or led to the table's rows")
