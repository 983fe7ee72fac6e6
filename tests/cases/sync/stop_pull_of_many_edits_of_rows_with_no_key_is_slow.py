"""A pull is far slower than in 0.4.0 if the file has many unpushed edits of a large table with no primary key.

Cause: `replay_rows` in crates/sync/src/notes/triggers/rows.rs reads the whole table for each edit.
The same edits of a table with a key are the measure.
"""

import time

from harness import cluster, finish
from live_kit import TURSO_JS, Phone

FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
INSERT INTO readings SELECT i, 0 FROM n"""

with cluster() as c:
    seconds: dict[str, float] = {}
    for db, key in ("keyed", "PRIMARY KEY"), ("keyless", ""):
        c.publish(db, 1, f"CREATE TABLE readings(id INTEGER {key}, level)")
        c.create(db, db)
        c.rows(db, FILL)
        phone = Phone(c, TURSO_JS, f"{db}/schema/1", db)
        phone.sql("UPDATE readings SET level = 1 WHERE id <= 1000")
        c.rows(db, "INSERT INTO readings VALUES (0, 0)")
        start = time.monotonic()
        phone.pull()
        seconds[db] = round(time.monotonic() - start, 2)
    finish(seconds["keyless"] < 2 * seconds["keyed"], f"the pulls took {seconds}")
