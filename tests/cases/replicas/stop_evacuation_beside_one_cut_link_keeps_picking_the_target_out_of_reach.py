"""With one link between two regions cut, an evacuation keeps choosing a target behind that link, and never ends.

The link is cut before the evacuation starts, so nothing is caught at its hand-over. Every node runs,
and every database is served. Each source can reach the leaders of at least four of the target
region's six groups, but its last databases are offered to the other two, again and again.

Promises: M5 (an evacuation's databases move, and one that is refused holds up no other) and M4.
The manual gives `UNAVAILABLE` only if "the target, or the region itself, is unreachable".

Cause: `Control::targets` in crates/control/src/targets.rs asks whether the node that drives the move
can reach a group, and not whether the source can. `Targets::take` then picks the emptiest, and nothing
remembers a failure. A group that takes no databases stays the emptiest. Offers take no detour, so
`abandon` in crates/edge/src/moves/source.rs fails each try after 8 s.

With --control, no link is cut.
"""

import sys
import tempfile
import time
from pathlib import Path

from harness import Cluster, finish, running, until
from nodes import dev

LINK = ("us-east-2", "eu-west-2")
PATIENCE = 75

with tempfile.TemporaryDirectory() as scratch:
    folder, log = Path(scratch, "cluster"), Path(scratch, "log")
    flags = ["--regions", 2, "--latency", 60, "--lakes", 1, "--edge-threads", 1]
    with running(log, "dev", "--dir", folder, "--port", 0, *flags):
        assert until(lambda: "\nready" in "\n" + log.read_text(), 90), "the cluster did not start"
        c = Cluster(folder)
        names = [f"acme-{n}" for n in range(120)]
        for name in names:
            c.create(name)
        if "--control" not in sys.argv:
            dev(c, "cut", *LINK)
            time.sleep(3)

        words = ["region", "evacuate", "us-east", "--url", c.url]
        with running(Path(scratch, "evacuation"), *words) as evacuation:
            until(lambda: evacuation.poll() is not None, PATIENCE)
            left = [db for db in names if c.manage("GET", f"databases/{db}")["region"] == "us-east"]
            told = [it["what"] for it in c.manage("GET", "status")["problems"]]
            dev(c, "heal")
            mended = time.monotonic()
            assert evacuation.wait(90) == 0, Path(scratch, "evacuation").read_text()
            afterwards = time.monotonic() - mended

if not left:
    finish(True, "every database moved")
finish(
    False,
    f"after {PATIENCE} s, {len(left)} of {len(names)} databases had not moved, and `status` listed "
    f"{told}. The evacuation ended {afterwards:.0f} s after the link was mended",
)
