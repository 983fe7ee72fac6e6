"""A reseed succeeds and `status` says that all is well, but a database whose move was lost is not served."""

# R6, S1. A region and the store are put back, and the catalog is not. It names the group that the
# database had moved to since, in a later epoch than the old copy's. The control doesn't move it.

import shutil
import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    first = s.create("acme")["group"]
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    s.take_images("us-east")
    backup = s.back_up()

    for n in range(0 if CONTROL else 8):
        s.manage("POST", "databases/acme/move", {"region": "eu-west"})
        s.create(f"other-{n}")
        if s.manage("POST", "databases/acme/move", {"region": "us-east"})["group"] != first:
            break
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    s.lake("SELECT 1")
    time.sleep(3)

    s.destroy("us-east", "lake")
    for name in s.named("us-east"):
        shutil.move(f"{s.data(name)}.old", s.data(name))
    s.put_in_store(backup)
    s.start()
    assert s.wait_for_problem("has stopped", 60)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 120)
    s.settle()
    got = {door: s.ids("acme", 5, door) for door in ("lake-1", "us-east-1", "eu-west-1")}
    preview = s.must("lake", "reseed", "--preview")
    finish(
        all(ids == [1] for ids in got.values()),
        f"expected [1] at every node, got {got}; all is well, and the preview says {preview!r}",
    )
