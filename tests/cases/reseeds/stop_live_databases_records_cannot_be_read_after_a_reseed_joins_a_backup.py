"""After a reseed has joined a backup, every read of a live database at `rN` gets NOT_YET for good.

H1, E2 and R6: a read at a record has the writes committed by then, errors have a true cause, and moments
that the lake still holds keep their answers. Here acme is made again while the cluster runs on empty
folders. The operator deletes that stand-in, as the reseed would otherwise delete the real acme, and then
joins the backup. The real acme is live again, but its record numbers, old and new, now mean the stand-in's.

Cause: `History::find` in crates/history/src/find.rs takes the first candidate for `rN`, and `incarnations`
in crates/catalog/src/names.rs orders those by id. A reseed can bring back a database with a lower id than a
deleted namesake's.

With --control, the stand-in has another name.
"""

from harness import finish, now
from operator_kit import CONTROL, JOBS
from operators_kit import put_bucket_back, quiet, reseed, started

with started({"us-east": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'real')")
    quiet(s)
    assert s.ids("acme/at/r2") == [1]
    backup = s.back_up()

    s.destroy()
    s.start()
    s.settle()
    name = "other" if CONTROL else "acme"
    s.manage("PUT", f"databases/{name}", {"region": "us-east"})
    s.must("db", "delete", name)
    put_bucket_back(s, backup)
    reseed(s)
    s.settle()

    s.rows("acme", "INSERT INTO jobs VALUES (2, 'new')")
    lsn = s.manage("GET", "databases/acme")["lsn"]
    assert s.ids(f"acme/at/{now()}") == [1, 2]
    old, new = s.ids("acme/at/r2", 0), s.ids(f"acme/at/r{lsn}", 0)
    finish([old, new] == [[1], [1, 2]], f"acme at r2 gave {old}, and at its newest record {new}")
