"""A FETCH that is sent after an erasure is complete gives the erased database's rows.

docs/guarantees.md: once an erasure has returned, no read gives the rows. `AppAt::of` in
crates/analytics/src/sql/catalog.rs fixes which erasures a query heeds when it is planned, and
`Cursor::fetch` in postgres/cursors.rs never looks again. Streams and sync downloads do.

The FETCH must fail or lack those rows. With --control, the cursor is declared after the erasure.
"""

import sys

from erasure_kit import CONTROL, JOBS, SECRET, completes, erase, quickly
from harness import SKIPPED, cluster, finish

try:
    import psycopg
except ImportError:
    print("needs psycopg")
    sys.exit(SKIPPED)

with cluster(*quickly()) as c:
    c.publish("field", 1, JOBS)
    for db, note in [("acme", SECRET), ("zenith", "kept")]:
        c.create(db, "field")
        c.rows(db, f"INSERT INTO jobs VALUES (1, '{note}')")
    c.lake("field", "SELECT 1")
    if CONTROL:
        erase(c, "acme")
    with psycopg.connect(f"{c.layout['postgres_url']}/field", autocommit=True) as analyst:
        analyst.execute(
            "DECLARE pages CURSOR WITH HOLD FOR SELECT _db, note FROM jobs ORDER BY 1 DESC"
        )
        assert analyst.execute("FETCH 1 FROM pages").fetchall() == [("zenith", "kept")]
        erase(c, "acme")
        assert completes(c, "acme")
        try:
            rest = str(analyst.execute("FETCH ALL FROM pages").fetchall())
        except psycopg.Error as error:
            rest = str(error)
    finish(SECRET not in rest, f"once the erasure was complete, a FETCH gave: {rest}")
