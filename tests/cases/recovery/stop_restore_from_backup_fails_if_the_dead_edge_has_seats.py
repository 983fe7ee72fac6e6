"""A cluster of which one edge is gone for good can't be rebuilt, if that edge has seats in the backup."""

# R8. recovery.md, "Everything": "[It needs --yes.] So does a cluster of which one edge is gone for
# good." A group is founded again only if all its members answer (control/src/reseed.rs, `is_gone`),
# and with one dead member it is not lost either. Here the edge goes in the disaster itself, after the
# backup. In the control it comes back, empty, like the rest.

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 4}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    names = [f"db{n}" for n in range(8)]
    for name in names:
        s.create(name)
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    assert s.lake("SELECT count(*) FROM jobs") == [[8]]
    time.sleep(3)
    backup = s.back_up()

    s.destroy()
    s.put_in_store(backup)
    s.start(*(name for name in s.named() if CONTROL or name != "us-east-4"))
    s.wait_for_problem("the catalog has stopped", 15)
    for _ in range(4):
        code, said = s.cli("lake", "reseed", "--yes")
        print("reseed:", code, said.splitlines()[-1])
        if code == 0:
            break
        print("declare-dead:", s.cli("cluster", "declare-dead", "us-east-4"))
        time.sleep(3)
    if code:
        print(
            "write-off:", s.cli("cluster", "write-off", "--switched-off", "--recover-to", "us-east")
        )
    until(lambda: s.ids(names[0], 1) == [1], 5)
    missing = [name for name in names if s.ids(name, 0) != [1]]
    finish(not missing, f"expected every database back from the backup, but not served: {missing}")
