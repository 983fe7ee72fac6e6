"""After a reseed, a node that last met a database in the put-back region never reaches it again."""

# R2 and R6. The database had left eu-west, came back after the disks were copied, and moved on. The old
# disks point to us-east, which points back to them, and the reseed mends no pointer. A node that has
# the name cached there circles without asking the catalog (catalog/src/router.rs:189), while `status`
# says that all is well. The control's disks are not put back.

import shutil
import signal
import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

DOOR = "ap-south-2"

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    edges = s.named("eu-west")

    def move(region: str) -> None:
        s.manage("POST", "databases/acme/move", {"region": region})

    s.create("acme", "eu-west")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    move("us-east")
    # Each move takes any of a region's six groups, so this makes sure that one is met again.
    for _ in range(40):
        move("eu-west")
        move("us-east")
    s.lake("SELECT 1")
    s.send(signal.SIGSTOP, *edges)
    time.sleep(0.1)
    for name in edges:
        shutil.copytree(s.data(name), s.folder / f"{name}.old")
    s.send(signal.SIGCONT, *edges)

    move("eu-west")
    assert s.ids("acme", door=DOOR) == [1]
    move("ap-south")
    s.lake("SELECT 1")
    time.sleep(2)
    if not CONTROL:
        s.destroy(*edges)
        for name in edges:
            shutil.move(s.folder / f"{name}.old", s.data(name))
        s.start()
        assert s.wait_for_problem("has stopped")
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    s.settle()
    assert s.ids("acme", door="ap-south-1") == [1]
    got = s.ids("acme", 45, DOOR)
    finish(
        got == [1],
        f"expected [1] at {DOOR} within 45 s, got {got!r}, and the problems {s.problems()}",
    )
