"""One database that goes back to its first home stops the recovery of a whole region, for good."""

# R7. recovery.md: "A database that never reached the lake starts again empty", and one that can't be
# rebuilt "holds up no other". A region is lost with the store, which is restored from a backup. A
# database that was made since then is made again at epoch 1 (history/src/routes/write_off.rs,
# `create_again`). A group that it had once left answers "it has moved", which fails the whole write-off
# before anything is recovered. Its target is kept, so another --recover-to doesn't help. In the control
# it was made in the lost region, and never moved.

import time
from concurrent.futures import ThreadPoolExecutor

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 1, "eu-west": 3, "ap-south": 1, "us-west": 1}) as s:

    def declare_dead(node: str) -> None:
        assert until(lambda: s.cli("cluster", "declare-dead", node)[0] == 0, 60)

    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("bystander", "eu-west")
    s.rows("bystander", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    backup = s.back_up()
    s.create("acme", "eu-west" if CONTROL else "us-east")
    s.must("db", "move", "acme", "eu-west")
    s.lake("SELECT 1")
    time.sleep(3)

    s.destroy("eu-west", "lake")
    s.put_in_store(backup)
    s.start("lake", "store")
    with ThreadPoolExecutor() as pool:
        list(pool.map(declare_dead, s.named("eu-west")))
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
    for region in ("us-east", "us-east", "us-east", "ap-south", "ap-south"):
        code, said = s.cli("cluster", "write-off", "--switched-off", "--recover-to", region)
        if code == 0:
            break
    got = s.ids("bystander", 10)
    if code == 0:
        s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
        for region in ("ap-south", "us-east"):
            s.manage("POST", "databases/acme/move", {"region": region})
        assert s.lake("SELECT _db, id FROM jobs ORDER BY id") == [["bystander", 1], ["acme", 2]]
    finish(
        code == 0 and got == [1],
        f"expected the write-off to bring back bystander's [1], got {got!r}; "
        f"its last try said {said.splitlines()[-1]!r}",
    )
