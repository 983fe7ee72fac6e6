"""A bulk load into a table with a damaged shared file stops every other app's Iceberg loads.

Promise: of a damaged file that quiet tables share, docs/lake.md says that "reads that need it fail.
Compaction leaves it as it is, and goes on". Iceberg's tables are half a minute old (H13).
Cause: `shred_files` in crates/lake/src/compact/shred.rs (00b0e3cb) fails the shard's whole job if a
table in the damaged layer has over a million new rows. Every later job meets those rows again.
0.4.0 has this too, as a silent freeze. With --control, no file is damaged.
"""

import time
import uuid

from disks_kit import S3
from harness import Failure, call, finish, until
from shards_kit import damage_file_with, two_apps, write_note

LOAD = """WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 1100000)
    INSERT INTO notes(body) SELECT NULL FROM n"""

store = S3()
with two_apps(store) as c:
    damage_file_with(store, write_note(c), write_note(c))
    c.rows("bolt", LOAD)
    c.rows("acme", "INSERT INTO jobs VALUES (2)")
    [[written]] = c.lake("field", "SELECT max(_snapshot) FROM history.jobs")

    def shown() -> int:
        time.sleep(1)
        c.rows("acme", "INSERT INTO jobs VALUES (NULL)")
        url = f"{c.url}/iceberg/v1/{uuid.uuid4().hex[:16]}/namespaces/field/tables/jobs"
        return int(call("GET", url, None, c.token)["metadata"]["current-snapshot-id"])

    try:
        has_it = until(lambda: shown() >= written, 90)
    except Failure as failure:
        finish(False, f"a load of the sound app's table got {failure}")
    finish(has_it, f"Iceberg {'has' if has_it else 'lacks'} the sound app's write")
