"""A written-off group erases its last copy of acknowledged writes, if that member starts late."""

# R7. recovery.md: "Those writes stay on its disks", and `db export --written-off` gets them. One member
# lagged, one lost its disk with the region, and the third has everything. The first two start 10 s
# before the third. In the control all start together.

import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from harness import finish, until
from operator_kit import CONTROL, IDS, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:

    def declare_dead(node: str) -> None:
        assert until(lambda: s.cli("cluster", "declare-dead", node)[0] == 0, 60)

    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)", door="eu-west-1")
    s.lake("SELECT 1")
    s.stop("lake")
    s.stop("eu-west-3")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)", door="eu-west-1")
    s.kill("eu-west")
    s.destroy("eu-west-2")
    s.start("lake")
    with ThreadPoolExecutor() as pool:
        list(pool.map(declare_dead, s.named("eu-west")))
    assert until(
        lambda: s.cli("cluster", "write-off", "--switched-off", "--recover-to", "us-east")[0] == 0,
        60,
    )

    s.start("eu-west-2", "eu-west-3")
    time.sleep(0 if CONTROL else 10)
    s.start("eu-west-1")
    time.sleep(8)
    file = s.folder / "acme.sqlite"
    words = ["db", "export", "acme", file, "--written-off"]
    if not until(lambda: s.cli(*words)[0] == 0, 15):
        finish(False, f"expected an export, got {s.cli(*words)[1]}")
    with closing(sqlite3.connect(file)) as copy:
        got = [n for (n,) in copy.execute(IDS)]
    finish(got == [1, 2], f"expected [1, 2] in the written-off copy, got {got}")
