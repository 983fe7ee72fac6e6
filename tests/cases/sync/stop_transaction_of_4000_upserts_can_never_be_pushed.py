"""One transaction that upserts 4,000 short rows of 25 columns, about 0.1 MB of values, can never be pushed.

Y1: a push applies. It gets TOO_LARGE, whose advice is `pushOperationsThreshold`. That is set here, but
the client never splits a transaction. Every later write of the file is stranded.

Cause: `note_set_columns` in crates/sync/src/notes/triggers/mod.rs takes a note for each column of each upserted row,
and each note is a statement of some 350 bytes in the push.

With --control, the rows are changed by UPDATE.
"""

import live_kit
from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

live_kit.IN_NODE = live_kit.IN_NODE.replace(
    "{ path, url }", "{ path, url, pushOperationsThreshold: 100 }"
)
ROWS, COLUMNS = 4000, [f"c{number}" for number in range(25)]
UPSERT = "ON CONFLICT(id) DO UPDATE SET " + ", ".join(f"{it} = excluded.{it}" for it in COLUMNS)

with cluster() as c:
    c.publish(
        "field", 1, f"CREATE TABLE parts(id INTEGER PRIMARY KEY, {' TEXT, '.join(COLUMNS)} TEXT)"
    )
    c.create("acme", "field")
    numbers = f"WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {ROWS})"
    c.rows("acme", f"{numbers} INSERT INTO parts(id) SELECT i FROM n")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql("BEGIN")
    if CONTROL:
        phone.sql(f"UPDATE parts SET {' = 1, '.join(COLUMNS)} = 1")
    else:
        for first in range(1, ROWS, 100):
            rows = ", ".join(f"({first + it}{', 1' * len(COLUMNS)})" for it in range(100))
            phone.sql(f"INSERT INTO parts VALUES {rows} {UPSERT}")
    phone.sql("COMMIT")
    refusal = phone.refusal("push") and phone.refusal("pull", "push")
    [[count]] = c.rows("acme", "SELECT count(c24) FROM parts")
    finish(not refusal and count == ROWS, f"{count} rows arrived. {refusal}")
