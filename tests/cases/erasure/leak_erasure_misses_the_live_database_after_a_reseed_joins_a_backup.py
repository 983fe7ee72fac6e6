"""After a reseed has joined a backup, `db erase acme --yes` succeeds and leaves the live acme with all its rows.

ER1 and ER5: once `db erase` has returned, no read gives the database's rows, and a name means the last
database that has had it. Here acme is made again while the cluster runs on empty folders. The operator
deletes that empty stand-in, as the reseed would otherwise delete the real acme, and then joins the backup.
Every other command now takes "acme" for the real one. The erasure takes the stand-in, and exits with 0. It
does list the live one among "others that have had its name".

Cause: `plan_erasure` in crates/control/src/erasure.rs takes the highest id for the last database of a name.
A reseed can bring back one with a lower id than a deleted namesake's.

With --control, no stand-in is made.
"""

from harness import finish
from operator_kit import CONTROL, JOBS
from operators_kit import put_bucket_back, quiet, reseed, started

with started({"us-east": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'personal')")
    quiet(s)
    backup = s.back_up()

    s.destroy()
    s.start()
    s.settle()
    if not CONTROL:
        s.manage("PUT", "databases/acme", {"region": "us-east"})
        s.must("db", "delete", "acme")
    put_bucket_back(s, backup)
    reseed(s)
    s.settle()
    assert s.ids("acme") == [1]

    code, said = s.cli("db", "erase", "acme", "--yes")
    jobs = s.ids("acme")
    finish(
        code != 0 or isinstance(jobs, str),
        f"the erasure exited with {code} and said {said.split('.')[0]!r}. A read of acme then gave {jobs}",
    )
