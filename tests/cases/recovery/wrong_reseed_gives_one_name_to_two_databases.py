"""After a reseed with an old catalog, a name leads to its deleted database at most nodes."""

# N1 and R6. The store and the catalog's three edges are put back from last night's copies. Every
# other group keeps two of its members, and so all its writes. The control puts back only the store.

import shutil
import signal
import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(3)
    backup = s.back_up()
    (members,) = [group["members"] for group in s.status()["groups"] if group["id"] == 1]
    s.send(signal.SIGSTOP, *members)
    time.sleep(0.2)
    for name in members:
        shutil.copytree(s.data(name), f"{s.data(name)}.old")
        (s.folder / f"{s.data(name)}.old" / "origin").unlink(missing_ok=True)  # as a disk's image
    s.send(signal.SIGCONT, *members)
    s.settle()

    s.must("db", "delete", "acme")
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    s.lake("SELECT 1")
    time.sleep(3)

    s.stop("lake")
    s.put_in_store(backup)
    for name in [] if CONTROL else members:
        s.kill(*members)
        s.destroy(name)
        shutil.move(f"{s.data(name)}.old", s.data(name))
    s.start()
    s.wait_for_problem("has stopped", 20)
    assert until(lambda: s.cli("lake", "reseed")[0] == 0, 90)
    s.settle()
    got = {name: s.ids("acme", door=name) for name in s.named("edge")}
    finish(all(ids == [2] for ids in got.values()), f"expected [2] at every edge, got {got}")
