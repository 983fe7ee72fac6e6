"""While NTP slews one edge's fast clock back, a written-off home acknowledges writes after its database was recovered."""

# The edge is only cut off, and must stop when its lease ends. With --control the clock is only fast.

import time

from harness import finish
from leases_kit import at, create, write, write_off
from nodes import dev, find, three_regions
from slewed_clock_kit import wrong_clock

with three_regions("--lakes", 1, "--lease", "150s") as c:
    names = [f"shop-{n}" for n in range(6)]
    for name in names:
        create(c, name, "ap-south")
    with wrong_clock(c, find(c, "ap-south")[2], 60) as slew:
        old, new = at(c, "ap-south"), at(c, "eu-west")
        assert all(write(old, name, "second", 30) for name in names)
        time.sleep(3)
        for other in ("lake", "eu-west", "us-east"):
            dev(c, "cut", "ap-south", other)
        slew()
        write_off(new, "ap-south", "eu-west")
        assert all(write(new, name, "at the new home", 30) for name in names)
        took = [name for name in names if write(old, name, "at the old home")]
        finish(not took, f"after the recovery, the old homes of these took a write: {took}")
