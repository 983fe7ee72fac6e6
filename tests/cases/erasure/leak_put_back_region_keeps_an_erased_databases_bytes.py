"""A region that is put back from before a finished erasure and reseeded keeps its bytes, while it is still called complete.

ER3 and ER4: no file has an erased database's bytes once the erasure is complete, and no reseed or old
backup brings it back while any node or the bucket remembers the erasure.

Cause: `purge_edges` in crates/control/src/purges.rs goes on asking for the last batch, but names only
the databases that have yet to leave, which are none. So `tend_purge` in crates/edge/src/purge/replica.rs
doesn't wait for the old copy to go. It copies that database into new packs as live, and marks the batch
as done. The reseed then drops the database, and nothing rewrites those packs again.

With --control, the folders are copied after the erasure.
"""

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import (
    copy_folders,
    erasure,
    files_with,
    put_folders_back,
    quiet,
    reseed,
    started,
)

SECRET = "the-erased-customers-address"
ERASE_SECONDS = 10
REGIONS = {"us-east": 3, "eu-west": 3, "ap-south": 3}

with started(REGIONS, ("[lake]", f"[lake]\nerase_seconds = {ERASE_SECONDS}")) as s:
    s.publish(1, JOBS)
    for db in ["acme", *(f"other-{n}" for n in range(18))]:
        s.create(db)
        note = f"'{SECRET}'" if db == "acme" else "hex(randomblob(50000))"
        s.rows(db, f"INSERT INTO jobs VALUES (1, {note})")
    quiet(s)
    assert files_with(s, SECRET)
    if not CONTROL:
        copy_folders(s, "us-east")
    s.must("db", "erase", "acme", "--yes")
    assert until(lambda: erasure(s, "acme")["complete"], 60)
    assert not files_with(s, SECRET)
    if CONTROL:
        copy_folders(s, "us-east")
    quiet(s)

    put_folders_back(s, "us-east")
    s.start()
    time.sleep(15)  # The operator reads `tidewater status`.
    reseed(s)
    s.settle()
    until(lambda: time.sleep(2) or not files_with(s, SECRET), 4 * ERASE_SECONDS)
    left, complete = files_with(s, SECRET), erasure(s, "acme")["complete"]
    finish(not left, f"the erasure is complete: {complete}. Files with its rows: {left}")
