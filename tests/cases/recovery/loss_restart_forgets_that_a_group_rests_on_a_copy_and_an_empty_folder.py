"""A group on one copied and one empty folder waits for an operator, until the empty member is restarted."""

# R3, and recovery.md, "Copied folders": "If most of a group's members start on copies together, or on a
# copy and an empty folder, the group serves nothing, even after another restart." That a member began
# empty is only in its memory (replication/src/group/vouching.rs, `start_again`). In the control nothing
# is restarted.

import shutil
import signal
import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    assert s.lake("SELECT id FROM jobs") == [[1]]
    s.send(signal.SIGSTOP, "us-east-1")
    time.sleep(0.3)
    shutil.copytree(s.data("us-east-1"), s.folder / "copy")
    s.send(signal.SIGCONT, "us-east-1")
    s.settle()

    s.stop("us-east-3")
    s.stop("lake")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)", door="us-east-1")
    s.destroy("us-east-1", "us-east-2")
    shutil.move(s.folder / "copy", s.data("us-east-1"))
    s.start()
    assert s.wait_for_problem("copies of their folders", 60), s.problems()
    time.sleep(5)
    print("at first:", s.ids("acme", 0))

    if not CONTROL:
        s.stop("us-east-2")
        s.start("us-east-2")
    until(lambda: isinstance(s.ids("acme", 0), list), 30)
    got = s.ids("acme", 0)
    print("status:", s.problems())
    finish(got != [1], f"expected a refusal or the acknowledged [1, 2], got {got}")
