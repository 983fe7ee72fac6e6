"""If every serving edge is emptied while a drained founder of the catalog runs, no reseed can begin."""

# R6. recovery.md: "Every edge was put back or emptied: reseed". No edge has a group, so the emptied ones
# take the cluster for new, and found the catalog on `config.catalog` (edge/src/shell/founding.rs). The
# drained edge remembers leaving it, so it never has a leader, and the reseed takes it for an existing one
# and never gets to `forget_leaving` (71ad749b). In the control the drained edge is switched off.

import time

from harness import finish
from operator_kit import CONTROL, JOBS, site

DRAINED, REST = "us-east-1", ["us-east-2", "us-east-3", "us-east-4"]

with site({"us-east": 4}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.must("cluster", "drain", DRAINED)
    s.lake("SELECT 1")
    time.sleep(3)
    if CONTROL:
        s.stop(DRAINED)
    s.destroy(*REST)
    s.start(*REST)
    time.sleep(8)
    for _ in range(3):
        code, said = s.cli("lake", "reseed", "--yes")
        if code == 0:
            break
    finish(code == 0, f"expected a reseed to succeed, and it said {said.splitlines()[-1]!r}")
