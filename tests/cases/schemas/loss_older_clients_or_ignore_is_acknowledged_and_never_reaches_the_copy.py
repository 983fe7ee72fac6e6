"""An older client's `INSERT OR IGNORE` or `UPDATE OR IGNORE` changes the original and skips the copy, if it breaks a constraint that only the copy has.

Promise: an older client's write obeys the newest constraints, and no release silently loses it (V4, V15, V17). The conversion
is the manual's, with a unique index on the new column. The statement should skip the row, or fail. It reports the row as
written, and the older client reads it back, but the converting trigger inherits `IGNORE`, so the value goes when the version is
retired. So do whole rows of a moved table whose copy has a new `UNIQUE` or `CHECK`.

`--control` leaves the unique index out.
"""

import sys

from converting_kit import CONTRACT, COPY, TABLES, TRIGGERS
from harness import Failure, cluster, finish

INDEX = (
    "" if "--control" in sys.argv else "CREATE UNIQUE INDEX no_repeats ON quotes(customer, cents)"
)

with cluster() as c:
    c.publish("quoting", 1, TABLES)
    c.create("cove", "quoting")
    c.rows("cove", "INSERT INTO quotes VALUES (1, 5, 1), (2, 6, 1)")
    c.publish("quoting", 2, COPY + TRIGGERS + INDEX)
    c.publish("quoting", 3, CONTRACT)
    c.rows("cove/schema/3", "SELECT * FROM quotes")
    for sql in [
        "INSERT OR IGNORE INTO quotes VALUES (3, 5, 1)",
        "UPDATE OR IGNORE quotes SET price = 5 WHERE id = 2",
    ]:
        try:
            c.rows("cove/schema/1", sql)
        except Failure as failure:
            assert failure.code.startswith("SQLITE_CONSTRAINT"), failure
    saved = c.rows("cove/schema/1", "SELECT id, price FROM quotes ORDER BY id")
    c.manage("PUT", "apps/quoting/versions/4", {"sql": "", "retire_before": 3})
    left = c.rows("cove", "SELECT id, cents / 100 FROM quotes ORDER BY id")
    finish(
        saved == left, f"the older client saved and read back {saved}, and what is left is {left}"
    )
