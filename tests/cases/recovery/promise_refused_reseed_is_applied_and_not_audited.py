"""A reseed that answers UNAVAILABLE has given up the newest store's history, and isn't audited."""

# E1 and U1. The store is put back, one region's disks are emptied, and an edge of another is down.
# The reseed resumes the lake and reseeds the catalog (history/src/reseed/mod.rs:132 and 141) before
# it is refused for the silent edge (line 148). The audit trail then takes its entry back, and the
# store's newest copy can no longer simply be put back. In the control, every edge answers.

import time

from harness import Failure, finish
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.lake("SELECT 1")
    backup = s.back_up()
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(2)

    s.destroy("lake", "eu-west")
    s.put_in_store(backup)
    s.start()
    time.sleep(8)
    if not CONTROL:
        s.kill("ap-south-3")
        time.sleep(4)
    head = s.data("store-1") / "objects" / "head"
    before = head.read_bytes()
    try:
        s.call("POST", "/v1/lake/reseed", {"yes": True}, seconds=120)
        code = "success"
    except Failure as failure:
        code = failure.code
        print(failure)
    is_changed = head.read_bytes() != before
    is_resumed = "the lake is reseeded, and resumes here" in s.log("lake-1")
    listed = s.manage("GET", "audit?action=reseed")["entries"]
    finish(
        not (is_changed and is_resumed)
        or (code in ("success", "OUTCOME_UNKNOWN") and bool(listed)),
        f"expected no change, or an outcome that is listed, got {code}, a lake that has been "
        f"reseeded and {len(listed)} audit entries",
    )
