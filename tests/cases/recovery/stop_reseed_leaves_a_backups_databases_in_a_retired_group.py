"""A reseed succeeds, and never rebuilds a backup's databases whose group the cluster has retired."""

# R8. The cluster started afresh, and a region was evacuated and reopened, before the backup was put in.

import time

from harness import finish, until
from operator_kit import JOBS, site

with site({"us-east": 3, "eu-west": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    group = s.create("acme", "eu-west")["group"]
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(3)
    backup = s.back_up()

    s.destroy()
    s.start()
    s.settle()
    s.manage("PUT", "databases/early", {"region": "eu-west"})
    s.must("region", "evacuate", "eu-west")
    assert until(lambda: all(it["id"] != group for it in s.status()["groups"]), 60)
    s.must("region", "reopen", "eu-west")
    s.manage("PUT", "databases/late", {"region": "eu-west"})
    s.settle()
    time.sleep(3)
    s.kill("lake")
    s.put_in_store(backup)
    s.start()
    assert s.wait_for_problem("has stopped")
    assert until(lambda: s.cli("lake", "reseed")[0] == 0, 60), s.cli("lake", "reseed")

    if (rows := s.ids("acme")) != [1]:
        finish(False, f"expected [1] in acme, got {rows!r}")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    got = [s.manage("GET", "databases/acme")["region"], s.lake("SELECT id FROM jobs ORDER BY id")]
    finish(
        got == ["eu-west", [[1], [2]]], f"expected eu-west, and both rows in the lake, got {got}"
    )
