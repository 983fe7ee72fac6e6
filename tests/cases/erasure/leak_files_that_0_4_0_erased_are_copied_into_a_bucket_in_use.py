"""Files that 0.4.0 erased are copied into the bucket while the lake runs, and the erasure still reads as complete.

ER3. With --control, the backup is made after the erasure.
"""

import shutil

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
    backup = s.back_up()
    s.must("db", "erase", "acme", "--yes")
    assert erasure_becomes(s, "acme", complete=True)
    if CONTROL:
        backup = s.back_up("later")
    roll(s, BINARY)
    s.must("cluster", "finalize")
    assert erasure_becomes(s, "acme", complete=True)
    bucket = s.data("store-1") / "objects"
    s.stop("store")
    for file in (it for it in backup.iterdir() if not (bucket / it.name).exists()):
        shutil.copy(file, bucket)
    s.start("store")
    assert erasure_becomes(s, "acme", complete=True)
    left = files_with(s, SECRET, "store")
    finish(not left, f"the erasure is complete, and these have its rows: {left}")
