"""If any database was erased since a backup, a store that is put back to it answers no query at any earlier snapshot.

docs/recovery.md says of a put-back store that "earlier moments stay readable", and ER2 that any query which
doesn't read the erased database keeps its answer. Here the erased database has no app, and was made after
the backup. Until a reseed, every query across databases, app's stream and Iceberg load gets UNAVAILABLE. So
the operator can't look at what the backup has before the reseed gives up the later history for good.

Cause: `AppAt::resolve` in crates/analytics/src/sql/catalog.rs first calls `commit_erasures`, which needs a
commit for each erasure that the store lacks. A lake that was put back commits nothing.

With --control, the database is deleted and not erased.
"""

import time

from harness import Failure, finish
from operator_kit import CONTROL, IDS, JOBS
from operators_kit import put_bucket_back, query, quiet, started

with started({"us-east": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'kept')")
    snapshot = query(s, IDS)["snapshot"]
    quiet(s)
    backup = s.back_up()
    s.must("db", "create", "scratch", "--region", "us-east")
    s.must(*(["db", "delete", "scratch"] if CONTROL else ["db", "erase", "scratch", "--yes"]))
    quiet(s)

    put_bucket_back(s, backup)
    time.sleep(5)
    try:
        rows: object = s.lake(IDS, snapshot)
    except Failure as failure:
        rows = str(failure)
    finish(rows == [[1]], f"the query at snapshot {snapshot} gave {rows}")
