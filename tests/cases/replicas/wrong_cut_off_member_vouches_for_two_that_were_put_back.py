"""Two members that are put back beside a third that was cut off serve old rows while the lake is away.

The lost write reached the lake in time, some seconds before the lake went away.

Promise: R3 and P3.

With --control, the two restart on their own disks, and the group must serve the write.
"""

import time

from harness import finish
from leases_kit import CONTROL, at, create, notes, put_back_images, take_images, write
from nodes import dev, find, kill, start, three_regions

with three_regions("--lakes", 1, "--edge-threads", 1) as c:
    c = at(c, "us-east")
    create(c, "acme", "eu-west")
    two = find(c, "eu-west-2", "eu-west-3")
    kill(two)
    take_images(two, "before")
    start(c, two)
    c.cli("status", "--wait", 60).check_returncode()
    time.sleep(3)
    for edge in two:
        dev(c, "cut", "eu-west-1", edge["name"])
    # What a cut connection holds back would still arrive, until that is closed.
    time.sleep(9)
    assert notes(c, "acme", patience=30)
    assert write(c, "acme", "later", patience=30)
    time.sleep(6)
    kill(find(c, "lake-1", "eu-west-2", "eu-west-3"))
    if not CONTROL:
        put_back_images(two, "before")
    dev(c, "heal")
    start(c, two)
    rows = notes(c, "acme", patience=20)

finish(rows == (["first", "later"] if CONTROL else None), f"the group answered {rows}")
