"""A lake node's restart makes an erasure that 0.4.0 completed incomplete and overdue, though nothing was put back.

ER3: `db show` says when the bytes left. Another database's file was written before the batch and has since been compacted
in the ordinary way, so it looks like one that came back. With --control, nothing is compacted.
"""

import time

from erasure_kit import SECRET
from harness import BINARY, finish
from operator_kit import CONTROL, JOBS, release
from operators_kit import erasure, erasure_becomes, files_with, quiet, started
from update_kit import roll

SETTINGS = ("[lake]", "[lake]\nerase_seconds = 20")
OTHERS = [f"other-{n}" for n in range(6)]

with started({"us-east": 3}, SETTINGS, binary=release("0.4.0")) as s:
    s.publish(1, JOBS)
    for db in ["acme", *OTHERS]:
        s.create(db)
        s.rows(db, f"INSERT INTO jobs VALUES (1, '{SECRET if db == 'acme' else db}')")
    quiet(s)
    s.manage("POST", "lake/compact", {})
    s.must("db", "erase", "acme", "--yes")
    assert erasure_becomes(s, "acme", complete=True)
    before = erasure(s, "acme")
    if not CONTROL:
        for db in OTHERS:
            s.rows(db, "UPDATE jobs SET note = 'later'")
        quiet(s)
        s.manage("POST", "lake/compact", {})
    assert not files_with(s, SECRET, "store")
    roll(s, BINARY)
    alarms: set[str] = set()
    for _ in range(50):
        time.sleep(0.2)
        alarms |= {it for it in s.problems() if "erased" in it}
    assert erasure_becomes(s, "acme", complete=True)
    after = erasure(s, "acme")
    finish(
        after["completed_at"] == before["completed_at"] and not alarms,
        f"due at {before['due_at']}, completed at {before['completed_at']}, "
        f"and now at {after['completed_at']}. Status said: {alarms}",
    )
