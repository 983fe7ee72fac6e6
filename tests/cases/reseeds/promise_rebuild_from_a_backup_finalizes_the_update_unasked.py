"""Rebuilding an unfinalized cluster from its backup raises its version unasked, so it can't be rolled back.

G4 and G5: only `cluster finalize` switches on new formats. A debug build first stands in for one of version 3.

Cause: `Seen::founding_version` in crates/model/src/updates.rs takes the newest version that the empty edges speak, if
no lake node has told them that of `head`. `Seen::reached` then carries that to the lake.

With --control, the lake node starts before the edges.
"""

from harness import finish, until
from operator_kit import CONTROL, JOBS, site
from operators_kit import quiet, reseed

with site({"us-east": 3}) as s:
    s.environment = {"TIDEWATER_SPEAKS": "3-3"}
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    quiet(s)
    assert s.manage("GET", "cluster")["version"] == 3
    backup = s.back_up()

    s.destroy()
    s.put_in_store(backup)
    s.environment = {}
    s.start("store", "lake" if CONTROL else "edge")
    if CONTROL:
        assert until(lambda: "nodes" in s.status(), 90)
    else:
        assert until(lambda: s.cli("db", "list", door="us-east-1")[0] == 0, 90)
    s.start()
    reseed(s)
    s.settle()
    version = s.manage("GET", "cluster")["version"]
    finish(version == 3, f"nobody finalized, and the cluster is at version {version}")
