"""A release that copies a table into an archive with its own ids, and drops it, is refused.

Promise: a release may add a table and drop one while older clients are live
(docs/schema-changes.md), and an error gives a true cause (E2).
Cause: `renaming_copy` in crates/schema/src/publish/rebuilds.rs checks that the old key is
copied, but not that it goes into the new key. The false rename then changes the INTEGER PRIMARY KEY.
0.4.0 passes. With --control the copy has `WHERE true`, so it is no rename.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

ARCHIVE = f"""CREATE TABLE archive(id INTEGER PRIMARY KEY, job_id INTEGER, title TEXT);
INSERT INTO archive(job_id, title) SELECT id, title FROM jobs {"WHERE true" if IS_CONTROL else ""};
DROP TABLE jobs;"""

with cluster() as c:
    shop = Shop(c, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);", "acme")
    shop.write("acme", "INSERT INTO jobs VALUES (5, 'pump')")
    try:
        shop.publish(ARCHIVE, abandon_writes=["jobs"])
    except Failure as failure:
        finish(False, f"the release was refused with {failure}")
    rows = c.rows("acme/schema/2", "SELECT * FROM archive")
    finish(rows == [[1, 5, "pump"]], f"the archive has {rows}")
