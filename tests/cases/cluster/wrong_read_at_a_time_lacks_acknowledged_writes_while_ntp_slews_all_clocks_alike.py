"""While NTP slews all machines' clocks alike, commits are dated tens of ms out, and a read at a time lacks acknowledged writes."""

# The machines share one source of time, which is put right by a few seconds. Their clocks agree throughout.
# With --control nobody slews them.

import os
import struct
import subprocess
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

from harness import cluster, finish
from nodes import leader
from slewed_clock_kit import PPM, SHIM

FAST, TURNS = 5, 60
NEWEST = "SELECT _db, max(n) FROM t GROUP BY 1"

with tempfile.TemporaryDirectory() as scratch:
    library, knob = Path(scratch, "slew.so"), Path(scratch, "slew")
    words = ["cc", "-O1", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
    subprocess.run(words, input=SHIM, text=True, check=True)
    knob.write_bytes(struct.pack("<qqq", 0, 0, FAST))
    os.environ.update(LD_PRELOAD=str(library), SLEW=str(knob))
    with cluster("--lakes", 1) as c:
        c.publish("crm", 1, "CREATE TABLE t(n INTEGER PRIMARY KEY)")
        names = [f"db{n}" for n in range(9)]
        for name in names:
            c.create(name, "crm")
        c.cli("status", "--wait", 60).check_returncode()
        dbs = list({leader(c, it)["name"]: it for it in names}.values())
        time.sleep(6)
        began = time.monotonic_ns()
        with knob.open("r+b") as file:
            file.write(struct.pack("<qq", began, -PPM))

        def clock() -> float:
            """What every machine's wall clock reads."""
            return time.time() + FAST - (time.monotonic_ns() - began) * PPM / 1e15

        time.sleep(2)
        asked, out = [], 0.0
        for n in range(1, TURNS + 1):
            db, sent = dbs[n % len(dbs)], clock()
            [[dated]] = c.rows(db, f"INSERT INTO t VALUES ({n}) RETURNING unixepoch('subsec')")
            out = max(out, dated - clock())
            time.sleep(0.01)
            asked.append((db, n, datetime.fromtimestamp(clock(), UTC).strftime("%FT%T.%fZ")))
            time.sleep(0.15)
        wrong = [n for db, n, at in asked if dict(c.lake("crm", NEWEST, at)).get(db, 0) < n]
        finish(
            not wrong,
            f"{len(wrong)} of {TURNS} reads at a time lacked a write that was acknowledged 10 ms before. "
            f"A write's 'now' was up to {out * 1000:.0f} ms after its reply",
        )
