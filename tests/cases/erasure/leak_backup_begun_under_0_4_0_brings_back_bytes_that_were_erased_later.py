"""A backup that was last synced under 0.4.0 and next after an erasure has the erased bytes, and restoring it goes unnoticed.

ER3. The new build erases here, and 0.4.0 never does.
With --control, the backup is also synced once between the update and the erasure.
"""

from erasure_kit import SECRET
from harness import BINARY, finish
from operator_kit import CONTROL, JOBS, release
from operators_kit import erasure_becomes, files_with, put_bucket_back, quiet, reseed, started
from update_kit import roll

SETTINGS = ("[lake]", "[lake]\nerase_seconds = 10")

with started({"us-east": 3}, SETTINGS, binary=release("0.4.0")) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.create("zenith")
    s.rows("acme", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    quiet(s)
    s.back_up()
    roll(s, BINARY)
    s.must("cluster", "finalize")
    quiet(s)
    if CONTROL:
        s.back_up()
    s.must("db", "erase", "acme", "--yes")
    assert erasure_becomes(s, "acme", complete=True) and not files_with(s, SECRET, "store")
    quiet(s)
    backup = s.back_up()
    s.rows("zenith", "INSERT INTO jobs VALUES (1, 'later')")
    quiet(s)
    put_bucket_back(s, backup)
    assert s.wait_for_problem("the lake has stopped", 90)
    reseed(s)
    assert erasure_becomes(s, "acme", complete=True)
    left = files_with(s, SECRET, "store")
    finish(not left, f"the erasure is complete, and these have its rows: {left}")
