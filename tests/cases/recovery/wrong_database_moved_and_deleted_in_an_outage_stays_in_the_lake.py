"""A database that moved and was deleted during an outage of the store stays in the lake after a reseed."""

# R6, H3, H8. Its new home's region is emptied before the store is back. The lake's last record is the
# old home's seal, and that group is in step, so `see_to_the_homeless` (history/src/reseed/mod.rs) leaves
# the end to it. Analysts keep its rows for good. The control creates it in the region that is lost.

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west" if CONTROL else "us-east")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    time.sleep(3)
    assert s.lake("SELECT id FROM jobs") == [[1]]

    s.kill("store")
    s.manage("POST", "databases/acme/move", {"region": "eu-west"})
    s.manage("DELETE", "databases/acme")
    time.sleep(2)
    s.destroy("eu-west")
    s.start()
    time.sleep(8)
    for _ in range(2):
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 120)
    s.settle()
    rows = s.lake("SELECT _db, id FROM jobs")
    deleted = s.lake("SELECT _db FROM history._deleted_databases")
    finish(
        not rows and deleted == [["acme"]],
        f"expected no rows and acme among the deleted, got {rows} and {deleted}; "
        f"its home says {s.ids('acme', 1)!r}",
    )
