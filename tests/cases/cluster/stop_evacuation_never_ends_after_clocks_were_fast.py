"""After a region's clocks were fast for a few seconds, its evacuation neither ends nor is refused."""

# M2, E2. With --slow-target the region's own clocks are right, and those of one of two targets are
# slow. In the control no clock is wrong.

import subprocess
import sys
import time
from contextlib import ExitStack

from harness import command, finish
from nodes import complaints, find
from record_kit import regions, set_clock, wrong_clock

SLOW = "--slow-target" in sys.argv
AHEAD_SECONDS = 0 if "--control" in sys.argv else -3600 if SLOW else 3600

with regions("0") as c, ExitStack() as stack:
    for n in range(8):
        c.manage("PUT", f"databases/acme-{n}", {"region": "eu-west"})
    for node in find(c, "ap-south" if SLOW else "eu-west"):
        stack.enter_context(wrong_clock(c, node, 0))
    set_clock(c.folder, AHEAD_SECONDS)
    time.sleep(15 if SLOW else 5)
    for n in range(8):
        c.rows(f"acme-{n}", "CREATE TABLE t(n)")
    if not SLOW:
        set_clock(c.folder, 0)
    time.sleep(5)
    words = command("region", "evacuate", "eu-west", "--url", c.url)
    try:
        done = subprocess.run(words, capture_output=True, timeout=60, check=False)
        said, ended = done.stdout + done.stderr, True
    except subprocess.TimeoutExpired as late:
        said, ended = (late.stdout or b"") + (late.stderr or b""), False
    told = f"it said {said.decode()[-300:]!r}, and status {complaints(c)[:600]}"
    finish(ended, f"{'it ended' if ended else 'no end or refusal within 60 s'}: {told}")
