"""A backup that needs no reseed has the bytes of a database that 0.4.0 erased, and the erasure reads as complete.

ER3. The backup is synced without deletes, and last while the cluster is stopped, so the lake takes it as it is.
With --control, it has none of the old files.
"""

from erasure_kit import SECRET
from harness import BINARY, finish
from operator_kit import CONTROL, JOBS, release
from operators_kit import erasure_becomes, files_with, quiet, started
from update_kit import roll

SETTINGS = ("[lake]", "[lake]\nerase_seconds = 10")

with started({"us-east": 3}, SETTINGS, binary=release("0.4.0")) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    quiet(s)
    s.manage("POST", "lake/compact", {})
    if not CONTROL:
        s.back_up()
    s.must("db", "erase", "acme", "--yes")
    assert erasure_becomes(s, "acme", complete=True)
    roll(s, BINARY)
    s.cli("cluster", "finalize")
    quiet(s)
    s.stop()
    s.put_in_store(s.back_up())
    assert CONTROL or files_with(s, SECRET, "store")
    s.start()
    assert erasure_becomes(s, "acme", complete=True)
    left = files_with(s, SECRET, "store")
    finish(not left, f"the erasure is complete, and these have its rows: {left}")
