"""After a reseed has joined a backup, `db delete acme` and `db erase acme --yes` succeed and leave acme's past readable.

ER1 and docs/erasing.md: if several databases have had the name, the last is meant, and once the call has
returned no read gives its rows. Here an empty stand-in for acme is made and deleted while the cluster runs on
empty folders. The backup is then joined, and the real acme serves again. When its customer leaves, the operator
deletes it and erases it. The erasure takes the stand-in, and exits with 0. It does list the real one among
the others that have had the name.

Cause: ac3a488a made `plan_erasure` in crates/control/src/erasure.rs prefer a live database, but among deleted
ones it still takes the highest id, and not the one that was deleted last. `incarnations` in
crates/catalog/src/names.rs has the same order, so `acme/at/rN` means the stand-in again too.

With --control, the real acme is erased without being deleted first.
"""

from harness import finish, now
from operator_kit import CONTROL, JOBS
from operators_kit import attempt, put_bucket_back, quiet, reseed, started

with started({"us-east": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'personal')")
    quiet(s)
    backup = s.back_up()

    s.destroy()
    s.start()
    s.settle()
    s.manage("PUT", "databases/acme", {"region": "us-east"})
    s.must("db", "delete", "acme")
    put_bucket_back(s, backup)
    reseed(s)
    s.settle()
    s.rows("acme", "INSERT INTO jobs VALUES (2, 'written after the join')")
    moment = now()
    quiet(s)

    if not CONTROL:
        s.must("db", "delete", "acme")
    code, said = s.cli("db", "erase", "acme", "--yes")
    notes = attempt(s, f"acme/at/{moment}", "SELECT note FROM jobs", 10)
    finish(
        code != 0 or isinstance(notes, str),
        f"the erasure exited with {code} and said {said.split('.')[0]!r}. acme's past then gave {notes}",
    )
