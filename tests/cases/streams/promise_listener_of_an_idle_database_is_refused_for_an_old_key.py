"""A listener of a long idle database is refused at a plain data release, for a key that it and the database left behind.

Both have had version 2's key for longer than the retention, and the record after the cursor is new.
Tidewater 0.4.0 sends that record. One reload gets the listener going again.

Promise: F1, a listener resumes through releases, and E2, every error has a true cause.

Cause: crates/live/src/releases.rs, `versions_before` can't read the expired record at the cursor, and then
assumes every version from 1. In the control, the database is not idle past the retention.
"""

import time

from harness import Failure, cluster, finish
from streams_kit import CONTROL, database_events, last_lsn

ADD_KEY = """CREATE TABLE n(a INT PRIMARY KEY, b); INSERT INTO n SELECT * FROM t;
DROP TABLE t; ALTER TABLE n RENAME TO t;"""

with cluster("--retention", "20s") as c:
    c.publish("field", 1, "CREATE TABLE t(a INT, b);")
    c.publish("field", 2, ADD_KEY)
    for db in ("idle", "busy"):
        c.create(db, "field")
    c.rows("idle/schema/2", "INSERT INTO t VALUES (5, 5)")
    cursor = last_lsn(c, "idle")
    for n in range(1 if CONTROL else 40):
        c.rows("busy", f"INSERT INTO t VALUES ({n}, 1)")
        time.sleep(1)
    c.publish("field", 3, "UPDATE t SET b = 7")
    c.rows("idle/schema/3", "SELECT 1")
    c.lake("field", "SELECT 1 FROM t")
    try:
        heard = database_events(c, "idle/schema/2", cursor)
    except Failure as failure:
        finish(False, f"the listener was refused: {failure}")
    finish(len(heard) == 1, f"the listener heard {len(heard)} record")
