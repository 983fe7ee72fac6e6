"""A group on copied folders waits for an operator, until a spare replaces a copy and is restarted."""

# R3, and recovery.md, "Copied folders": such a group "serves nothing", and "no lake node can vouch for
# it". Its members may still be changed, and the new member, which has only the copies' log, counts as
# sound after a restart (replication/src/group/vouching.rs, `start_again`). The control does neither.

import shutil
import signal
import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 1, "ap-south": 1, "eu-west": 4}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    assert s.lake("SELECT id FROM jobs") == [[1]]
    group = s.manage("GET", "databases/acme")["group"]
    ((*copied, third),) = [it["members"] for it in s.status()["groups"] if it["id"] == group]
    s.send(signal.SIGSTOP, *copied)
    time.sleep(0.3)
    for name in copied:
        shutil.copytree(s.data(name), s.folder / name)
    s.send(signal.SIGCONT, *copied)
    s.settle()

    s.stop(third)
    s.stop("lake")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)", door=copied[0])
    s.destroy(*copied)
    for name in copied:
        shutil.move(s.folder / name, s.data(name))
    s.start()
    assert s.wait_for_problem("copies of their folders", 30), s.problems()
    print("at first:", s.ids("acme", 0), flush=True)

    if not CONTROL:
        print("drain:", s.cli("cluster", "drain", copied[0], seconds=20), flush=True)
        (spare,) = set(s.named("eu-west")) - {*copied, third}
        s.stop(spare)
        s.start(spare)
    until(lambda: isinstance(s.ids("acme", 0), list), 15)
    got = s.ids("acme", 0)
    finish(got != [1], f"expected a refusal or the acknowledged [1, 2], got {got}")
