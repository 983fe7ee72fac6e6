"""While NTP slews all machines' slow clocks forward, a written-off home acknowledges writes after its database was recovered."""

# The write-off counts its wait by clocks that run 8% fast, and the edge its lease by one that doesn't.
# With --control nobody slews them.

import os
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from harness import finish
from leases_kit import at, create, notes, write
from nodes import dev, find, three_regions
from slewed_clock_kit import PPM, SHIM

SLOW, LEASE = 60, "390s"

with tempfile.TemporaryDirectory() as scratch:
    library, knob = Path(scratch, "slew.so"), Path(scratch, "slew")
    words = ["cc", "-O1", "-shared", "-fPIC", "-xc", "-", "-o", str(library)]
    subprocess.run(words, input=SHIM, text=True, check=True)
    knob.write_bytes(struct.pack("<qqq", 0, 0, -SLOW))
    os.environ.update(LD_PRELOAD=str(library), SLEW=str(knob))
    with three_regions("--lakes", 1, "--lease", LEASE) as c:
        del os.environ["LD_PRELOAD"]
        names = [f"shop-{n}" for n in range(3)]
        for name in names:
            create(c, name, "ap-south")
        old, new = at(c, "ap-south"), at(c, "eu-west")
        c.cli("status", "--wait", 60)
        assert all(write(old, name, "second", 30) for name in names)
        time.sleep(3)
        for other in ("lake", "eu-west", "us-east"):
            dev(c, "cut", "ap-south", other)
        began = time.monotonic()
        with knob.open("r+b") as file:
            file.write(struct.pack("<qq", time.monotonic_ns(), PPM))
        for edge in find(c, "ap-south"):
            tries = (new.cli("cluster", "declare-dead", edge["name"]) for _ in range(5))
            assert any(done.returncode == 0 for done in tries)
        for _ in range(5):  # The harness gives a command 180 s, and a write-off may be run again.
            try:
                new.cli("cluster", "write-off", "--recover-to", "eu-west").check_returncode()
                break
            except subprocess.TimeoutExpired:
                continue
        waited = time.monotonic() - began
        assert all(write(new, name, "at the new home", 30) for name in names)
        took = [name for name in names if write(old, name, "at the old home")]
        kept = notes(new, names[0], 10)
        finish(
            not took,
            f"the write-off ended {waited:.0f} s after the cut, with a lease of {LEASE}. After the recovery, the old homes "
            f"of these acknowledged a write: {took}. The new home of {names[0]} has {kept}",
        )
