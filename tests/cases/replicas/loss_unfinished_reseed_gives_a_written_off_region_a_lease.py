"""A written-off region that returns during a reseed gets a lease from the lake, and serves as a second home.

The store is put back to before the write-off, and the reseed breaks off once the lake has resumed. The
region then reaches the lake, but no other region.

Promise: W3 and P3.

With --control, the reseed runs to its end.
"""

import signal
import time

from harness import finish, running, until
from leases_kit import CONTROL, at, create, cut_from_other_regions, write, write_off
from nodes import back_up, find, kill, put_back, send_signal, start, status, three_regions

with three_regions("--lease", "10s", "--lakes", 1, "--edge-threads", 1) as c:
    create(c, "acme", "ap-south")
    time.sleep(3)
    south, lake, store = find(c, "ap-south"), find(c, "lake-1"), find(c, "store")
    kill(south)
    back_up(store)
    assert write_off(c, "ap-south", "us-east")["recovered"] == ["acme"]
    assert write(c, "acme", "at the new home", patience=20)
    kill(store)
    put_back(store)
    start(c, store)
    assert until(lambda: "reseed" in c.cli("status").stdout, 60), status(c)
    with running(c.folder / "reseed.log", "lake", "reseed", "--yes", "--url", c.url) as reseed:
        log = c.folder / "logs" / "lake-1.log"
        while reseed.poll() is None and (CONTROL or "resumes here" not in log.read_text()):
            time.sleep(0.005)
        time.sleep(0.2)
        send_signal(lake, signal.SIGKILL)
    kill(lake)
    cut_from_other_regions(c, "ap-south")
    start(c, lake + south)
    serves = until(lambda: write(at(c, "ap-south"), "acme", "at the old home"), 20)

finish(not serves, f"the old home {'acknowledged a write' if serves else 'refused'}")
