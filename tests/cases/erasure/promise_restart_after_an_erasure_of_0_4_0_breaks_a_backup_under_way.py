"""Long after 0.4.0 has completed an erasure, a lake node's restart deletes other databases' files within their grace.

recovery.md: a backup is whole if its last three steps take less than `grace_seconds` (5400). erasing.md cuts that only "during each
batch", and there is none here. A new committer must not take files that were compacted in the ordinary way for ones that
came back. With --control, the lake node isn't restarted.
"""

import subprocess
import time

from harness import BINARY, finish
from operator_kit import CONTROL, JOBS, release
from operators_kit import erasure_becomes, quiet, started
from update_kit import roll

SETTINGS = ("[lake]", "[lake]\nerase_seconds = 20")
OTHERS = [f"other-{n}" for n in range(6)]

with started({"us-east": 3}, SETTINGS, binary=release("0.4.0")) as s:
    s.publish(1, JOBS)
    for db in ["acme", *OTHERS]:
        s.create(db)
        s.rows(db, f"INSERT INTO jobs VALUES (1, '{db}')")
    quiet(s)
    s.manage("POST", "lake/compact", {})
    s.must("db", "erase", "acme", "--yes")
    assert erasure_becomes(s, "acme", complete=True)
    roll(s, BINARY)
    s.must("cluster", "finalize")
    assert erasure_becomes(s, "acme", complete=True)
    s.back_up()  # The first step.
    s.rows(OTHERS[0], "INSERT INTO jobs VALUES (2, 'new since')")
    quiet(s)
    head = (s.data("store-1") / "objects" / "head").read_bytes()  # The second.
    for db in OTHERS:
        s.rows(db, "UPDATE jobs SET note = 'later'")
    quiet(s)
    s.manage("POST", "lake/compact", {})
    if not CONTROL:
        s.stop("lake")
        s.start()
        s.settle()
    time.sleep(15)
    backup = s.back_up()  # The third and fourth.
    (backup / "head").write_bytes(head)
    s.stop()
    s.put_in_store(backup)
    s.start("store")
    time.sleep(1)
    line = [str(BINARY), "check-backup", "--config", str(s.file)]
    done = subprocess.run(line, capture_output=True, text=True, timeout=60, check=False)
    said = " ".join((done.stdout + done.stderr).split())
    finish(done.returncode == 0, f"check-backup says: {said[:400]}")
