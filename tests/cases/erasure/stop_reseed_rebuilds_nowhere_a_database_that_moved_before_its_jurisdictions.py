"""A reseed rebuilds a database nowhere, if the backup is from before it moved to what became another jurisdiction.

R6 and docs/residency.md: a database is bound by the region of its home, one "whose home had already left
stays where it is", and a reseed leaves out only one "that no group inside can take". Here an operator moves a
European customer to eu-west, and then declares the jurisdictions us and eu. The disks of eu-west and the
bucket are lost, and the backup is from before the move. eu-west is up again and can take the database, yet
every reseed fails and the database stays UNAVAILABLE.

Cause: since ac3a488a, `check_residency` in crates/history/src/reseed/group.rs demands that the target is inside
the jurisdictions of both the catalog's home and the backup's. No group is, though the catalog's epoch shows
that its home is the later one.

With --control, the backup is made after the move.
"""

from harness import finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import put_bucket_back, quiet, started

with started({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme", "us-east")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'personal')")
    if CONTROL:
        s.must("db", "move", "acme", "eu-west")
    quiet(s)
    backup = s.back_up()
    s.must("db", "move", "acme", "eu-west")
    s.edit("keys =", 'jurisdictions = { eu = ["eu-west"], us = ["us-east"] }\nkeys =')
    assert until(lambda: any(it.get("jurisdiction") for it in s.status()["regions"]), 60)
    quiet(s)

    s.destroy("eu-west")
    put_bucket_back(s, backup)
    tries: list[tuple[int, str]] = []

    def is_decided() -> bool:
        tries.append(s.cli("lake", "reseed", "--yes"))
        return tries[-1][0] == 0 or sum("jurisdiction" in said for _, said in tries) == 3

    assert until(is_decided, 90), tries[-1]
    code, said = tries[-1]
    jobs = s.ids("acme", 5)
    if code != 0:
        finish(False, f"the third reseed said {said.splitlines()[-1]!r}, and acme gave {jobs}")
    region = s.manage("GET", "databases/acme")["region"]
    finish(jobs == [1] and region == "eu-west", f"acme is in {region}, with the jobs {jobs}")
