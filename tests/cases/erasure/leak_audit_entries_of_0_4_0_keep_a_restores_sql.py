"""A restore's SQL that 0.4.0 put in the audit trail outlasts the update and an erasure.

docs/security.md: an entry never holds SQL. ER3: no edge's file has the values once the erasure is complete.

With --control, there is no restore.
"""

import json

from harness import BINARY, finish, now, until
from operator_kit import CONTROL, JOBS, release
from operators_kit import erasure, files_with, quiet, started
from update_kit import roll

SECRET = "the-erased-customers-address"

with started(
    {"us-east": 3}, ("[lake]", "[lake]\nerase_seconds = 10"), binary=release("0.4.0")
) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", f"CREATE VIEW saved_search AS SELECT * FROM jobs WHERE note = '{SECRET}'")
    before = now()
    quiet(s)
    s.rows("acme", "DROP VIEW saved_search")
    if not CONTROL:
        s.manage("POST", "history/acme/restore", {"at": before})
        assert SECRET in json.dumps(s.manage("GET", "audit?db=acme"))
    roll(s, BINARY)
    s.must("cluster", "finalize")

    s.must("db", "erase", "acme", "--yes")
    assert until(lambda: erasure(s, "acme")["complete"], 60)
    entries = s.manage("GET", "audit?db=acme&action=restore")["entries"]
    assert CONTROL or entries
    left = files_with(s, SECRET)
    finish(SECRET not in json.dumps(entries) and not left, f"{entries}, and the files {left}")
