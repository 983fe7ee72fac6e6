"""A lake node that wakes from a stall deletes the note of a lengthened lease, and two homes then serve.

One of two lake nodes stalls. ap-south loses the catalog, and the operator raises `lease` and restarts its
edges, to which the other lake node grants long leases. Then ap-south loses the lake too. The stalled node
wakes and handles the old requests that were in its sockets. The write-off, with no `--switched-off` and
no `cluster vouch`, then waits only for the old length, and both homes acknowledge writes.

Promise: W3 and P3, "A home that is written off while it is only cut off has stopped before its
databases are recovered".

Cause: `Lake::lease_for` in crates/lake/src/leases.rs deletes the notes of every other length. A late request
from before the edge's restart thus deletes the note of a longer lease that is still running.

It failed in three of seven runs, probably as the old requests race with the closing of their connections.
So a fix must pass it about eight times running.

With --control, no lake node stalls.
"""

import re
import signal
import time

from harness import Cluster, finish, until
from leases_kit import CONTROL, at, create, cut_from_other_regions, notes, write, write_off
from nodes import dev, find, kill, send_signal, start
from outages_kit import is_ready, regions


def lengthen_the_lease(c: Cluster) -> None:
    file = c.folder / "cluster.toml"
    text, count = re.subn(r"(?m)^lease = .*$", 'lease = "50s"', file.read_text())
    assert count == 1
    file.write_text(text)
    for edge in find(c, "ap-south"):
        kill([edge])
        start(c, [edge])
        until(lambda: is_ready(edge), 15)


with regions(3, "--lease", "4s", "--lakes", 2) as c:
    create(c, "acme", "ap-south")
    time.sleep(3)
    cut_from_other_regions(c, "ap-south")
    stalled = [] if CONTROL else find(c, "lake")[1:]
    send_signal(stalled, signal.SIGSTOP)
    time.sleep(1)
    lengthen_the_lease(c)
    time.sleep(5)
    # `dev cut` would also hold back bytes that have arrived, which a real cut doesn't.
    send_signal(find(c, "ap-south"), signal.SIGSTOP)
    time.sleep(0.5)
    send_signal(stalled, signal.SIGCONT)
    time.sleep(1)
    dev(c, "cut", "ap-south", "lake")
    send_signal(find(c, "ap-south"), signal.SIGCONT)
    time.sleep(3)

    began = time.monotonic()
    assert write_off(c, "ap-south", "us-east")["recovered"] == ["acme"]
    took = time.monotonic() - began
    assert write(c, "acme", "at the new home", patience=10)
    old_home = at(c, "ap-south")
    seen, is_acknowledged = notes(old_home, "acme"), write(old_home, "acme", "at the old home")
    kept = notes(c, "acme")

finish(
    seen is None and not is_acknowledged,
    f"after a write-off of {took:.0f} s, the old home read {seen} and "
    f"{'acknowledged' if is_acknowledged else 'refused'} a write; the new home has {kept}",
)
