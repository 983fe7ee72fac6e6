"""A generated column that a release has dropped still fails the newest version's writes.

Version 1 extracts a field from `details`, which is JSON. Version 2 drops that column, and stores plain text there.
Each such insert fails with "malformed JSON", though nothing in version 2's schema reads JSON and SQLite takes it.
The release is accepted.

Promise: T5, and docs/schema-changes.md: "old and new clients can write at the same time". A unique index on an
expression that may fail is refused at publishing for the same reason.

Cause: `keep_dropped_columns` in crates/schema/src/publish/storing.rs keeps the formula as it is, for all writers.

With --control version 2 also retires version 1. A refused release passes.
"""

from harness import Failure, cluster, finish
from rollouts_kit import IS_CONTROL, Shop

with cluster() as c:
    schema = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, details TEXT, site AS (details ->> 'site'))"
    shop = Shop(c, schema, "acme")
    shop.publish_or_pass(
        "ALTER TABLE jobs DROP site", **({"retire_before": 2} if IS_CONTROL else {})
    )
    try:
        shop.write("acme/schema/2", "INSERT INTO jobs(details) VALUES ('Ring the bell')")
    except Failure as failure:
        finish(False, f"version 2's insert failed with {failure}")
finish(True, "version 2's insert was taken")
