"""A reseed leaves a live database out of the catalog if an erased one had its name, and that name then gets two homes.

P3, R6 and docs/recovery.md: a catalog that is rebuilt from the lake "learns of any later databases" from the
groups. Here acme is erased after the backup, and a new acme takes writes in a region that survives. The
catalog's members and the store are lost. The reseed succeeds and `status` passes, but the catalog never
lists the new acme. It is NOT_FOUND from outside its region, and a create makes a second, empty acme.
Each region then serves its own.

Cause: `listings_where` in crates/control/src/reseed.rs shows the erased database as being deleted, but its
row stays live. So `free_names` in crates/history/src/reseed/deletes.rs passes over it, and
`relearn_databases` silently leaves out the new database, as its name is taken.

With --control, the first acme is deleted and not erased.
"""

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import put_bucket_back, quiet, reseed, started

REGIONS = {"us-east": 3, "eu-west": 3, "ap-south": 3}

with started(REGIONS, ("[lake]", "[lake]\nerase_seconds = 10000")) as s:
    s.publish(1, JOBS)
    time.sleep(10)  # The catalog grows to five voters.
    s.settle()
    voters = next(it["members"] for it in s.status()["groups"] if it["id"] == 1)
    spared, *lost = sorted(REGIONS, key=lambda it: len(set(s.named(it)) & set(voters)))
    s.create("acme", lost[0])
    quiet(s)
    backup = s.back_up()
    s.must(*(["db", "delete", "acme"] if CONTROL else ["db", "erase", "acme", "--yes"]))
    s.create("acme", spared)
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'confirmed')")
    quiet(s)

    s.destroy(*lost, *voters)
    put_bucket_back(s, backup)
    reseed(s)
    s.settle()
    until(lambda: s.ids("acme", 1) == [1], 45)
    before, problems = s.ids("acme", 1), s.problems()
    made = s.cli("db", "create", "acme", "--region", lost[0], "--app", "field")[0]
    after = {region: s.ids("acme", 2, f"{region}-3") for region in (spared, lost[0])}
    finish(
        before == [1],
        f"acme gave {before}, with the problems {problems}. A create exited with {made}, and then acme gave {after}",
    )
