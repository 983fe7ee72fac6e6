"""A file's first pull since 0.4.0 moves its unpushed edit to another column, if both versions are older than the update.

Y1. Cause: a revision of 0.4.0 names no version, so the file of version 1 pulls just as one of version 2 does, which
must not be refused.

With --control, the file pushes first, at its former version.
"""

from harness import finish
from live_kit import CONTROL, TURSO_JS, Phone
from update_kit import front
from updating_kit import finalize, old_site, update

with old_site() as s:
    s.publish(1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, fax, city)")
    s.publish(2, "ALTER TABLE jobs DROP COLUMN fax; ALTER TABLE jobs ADD COLUMN note")
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id, city) VALUES ('a', 'Leeds')")
    door = front(s)
    older, newer = (Phone(door, TURSO_JS, f"acme/schema/{it}", f"v{it}") for it in (1, 2))
    older.sql("UPDATE jobs SET fax = '555'")
    newer.sql("UPDATE jobs SET note = 'call'")
    newer.close()
    update(s)
    finalize(s)
    s.publish(3, "ALTER TABLE jobs ADD COLUMN due")
    refusal = Phone(door, TURSO_JS, "acme/schema/3", "v2").refusal("pull", "push")
    assert not refusal, refusal
    if CONTROL:
        older.push()
    older.close()
    refusal = Phone(door, TURSO_JS, "acme/schema/2", "v1").refusal("pull", "push")
    rows = s.rows("acme", "SELECT city, note FROM jobs")
    finish(rows == [["Leeds", "call"]], f"the home has {rows}, after {refusal or 'no error'}")
