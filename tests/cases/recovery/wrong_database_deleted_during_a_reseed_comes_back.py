"""A database that is deleted while a reseed runs comes back, with the backup's rows, and is served."""

# N1, P3 and R6. The store was put back, and the homes go on serving, as the manual says. The reseed reads
# the catalog and the groups' deletes once, at its start (history/src/reseed/mod.rs:286-299). When the
# database's group has its turn, nobody holds it, so it is recovered from the lake (reseed/group.rs:180).
# The control deletes it just before the reseed.

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "us-east")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    backup = s.back_up()
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    s.lake("SELECT 1")
    time.sleep(3)
    s.kill("lake")
    s.put_in_store(backup)
    s.start()
    time.sleep(4)

    if CONTROL:
        s.manage("DELETE", "databases/acme")
    reseed = s.launch("lake", "reseed", "--yes")
    if not CONTROL:
        # Groups take their turns in order, and eu-west has the first.
        stopped = "group 2 has stopped while it is reseeded"
        assert until(lambda: any(stopped in s.log(it) for it in s.named("edge")), 30)
        s.manage("DELETE", "databases/acme")
    print(reseed.communicate(timeout=90)[0])
    s.settle()
    lake = s.lake("SELECT _db, id FROM jobs")
    served = {door: s.ids("acme", door=door) for door in s.named("us-east")}
    served = {door: ids for door, ids in served.items() if isinstance(ids, list)}
    finish(
        not lake and not served,
        f"expected acme to stay deleted. The lake has {lake}, it is served as {served}, and the "
        f"catalog lists {s.manage('GET', 'databases')['databases']}",
    )
