"""After the catalog and the store are emptied, a region that had been evacuated gets groups that never elect."""

# R6, R1. The evacuated region's groups had the highest ids. The new catalog doesn't know of them, and no
# edge holds them, so 635d410f lets the driver found groups under those ids, on the same edges. These still
# remember leaving them (`Raft::dissolve`), and 71ad749b has them forget that only for groups that a reseed
# founds. In the control the region is not evacuated.

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3, "us-west": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    time.sleep(3)
    region = s.status()["groups"][-1]["region"]
    s.create("acme", region)
    if not CONTROL:
        s.must("region", "evacuate", region)
    s.lake("SELECT 1")
    time.sleep(6)
    s.settle()
    (catalog,) = [group for group in s.status()["groups"] if group["id"] == 1]
    s.destroy("lake", "store", *catalog["members"])
    s.start()
    time.sleep(8)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    is_well = s.cli("status", "--wait", 30)[0] == 0
    if not is_well:
        print("problems:", s.problems()[:2])
        print("reseed again:", s.cli("lake", "reseed", "--yes", seconds=30))
        s.stop(region)
        s.start()
        print("evacuate again:", s.cli("region", "evacuate", region, seconds=20))
        is_well = s.cli("status", "--wait", 10)[0] == 0
    finish(is_well, f"expected a whole cluster, got {s.problems()[:2]}")
