"""The audit trail keeps the SQL by which a restore brings back a database's own objects, and so it outlasts an erasure.

docs/security.md: an entry never holds SQL. docs/guarantees.md: once an erasure is complete, no file has the
database's values. `kept` in crates/gateway/src/audit/calls.rs keeps every small field of a reply unless it
is called `token`, `sql` or `key`. A restore's reply has its statements under `schema`, with their literals.

With --control, there is no restore.
"""

import json

from erasure_kit import CONTROL, JOBS, SECRET, completes, erase, quickly, traces
from harness import cluster, finish, now

with cluster(*quickly()) as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.rows("acme", f"CREATE VIEW saved_search AS SELECT * FROM jobs WHERE note = '{SECRET}'")
    before = now()
    c.lake("field", "SELECT 1")
    c.rows("acme", "DROP VIEW saved_search")
    if not CONTROL:
        c.manage("POST", "history/acme/restore", {"at": before})

    erase(c, "acme")
    assert completes(c, "acme")
    entries = c.manage("GET", "audit?db=acme")["entries"]
    quoted = [
        it
        for entry in entries
        for it in entry.get("details", {}).values()
        if SECRET in json.dumps(it)
    ]
    left = sorted(traces(c))
    finish(
        not quoted and not left,
        f"the audit trail has {quoted}, and {len(left)} files have the value: {left}",
    )
