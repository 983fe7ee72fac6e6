"""A restore that needs no reseed still brings back bytes that 0.4.0 erased, if `erase_seconds` is back at its default.

ER3. The batch cut their grace short, so `head` still lists its files as replaced, and today's setting doesn't show that.
With --control, the backup is made only after the erasure.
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
    s.edit(*reversed(SETTINGS))
    roll(s, BINARY)
    s.cli("cluster", "finalize")
    quiet(s)
    s.stop()
    s.put_in_store(s.back_up())
    assert CONTROL or files_with(s, SECRET, "store")
    s.start()
    s.settle()
    is_complete = erasure_becomes(s, "acme", complete=True, seconds=30)
    left = files_with(s, SECRET, "store")
    finish(not (is_complete and left), f"complete: {is_complete}, and these have its rows: {left}")
