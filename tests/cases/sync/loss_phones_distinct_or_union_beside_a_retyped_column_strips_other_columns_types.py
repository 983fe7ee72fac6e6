"""On a phone, a DISTINCT or UNION subquery that has a retyped column strips the type and collation from its other columns, so a DELETE takes the wrong rows.

Promise: a phone's statements compare and sort as the server does (docs/sync.md, Updating the app).
Cause: merged() in clients/sync/src/merging.ts gave every result as coalesce(written, key), which has no affinity
and no collation. A result that was never retyped is now a bare column.

`--control` declares the column with its new type from the first version on, so that nothing is retyped.
The phone runs the package in clients/sync on SQLite's WebAssembly build.
"""

import sys

from harness import cluster, finish
from sync_kit import Phone

IS_CONTROL = "--control" in sys.argv
with cluster() as c:
    c.publish(
        "field",
        1,
        f"""CREATE TABLE jobs(id TEXT PRIMARY KEY, parent TEXT, tag TEXT COLLATE NOCASE,
        site INTEGER, cost {"INTEGER" if IS_CONTROL else "TEXT"})""",
    )
    c.create("acme", "field")
    c.rows(
        "acme", "INSERT INTO jobs VALUES ('a', NULL, 'Keep', 7, '007'), ('b', 'a', 'old', 8, '40')"
    )
    c.publish(
        "field",
        2,
        "SELECT 1" if IS_CONTROL else "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER",
    )
    phone = Phone(c, "acme/schema/2", library="wasm")
    assert phone.sync() is None
    ROWS = "(SELECT DISTINCT * FROM jobs)"
    read = f"SELECT id FROM {ROWS} WHERE site = '7'"
    homes, mine = c.rows("acme/schema/2", read), phone.sql(read)
    phone.sql(f"DELETE FROM jobs WHERE id IN (SELECT id FROM {ROWS} WHERE tag <> 'keep')")
    assert phone.sync() is None
    left = c.rows("acme/schema/2", "SELECT id FROM jobs")
    finish(
        mine == homes and left == [["a"]],
        f"site = '7' finds {homes} at the home and {mine} on the phone. "
        f"After the phone deleted all but the job tagged Keep, the home has {left}",
    )
