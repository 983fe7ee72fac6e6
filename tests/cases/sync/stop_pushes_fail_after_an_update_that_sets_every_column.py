"""A phone's UPDATE that sets every column, and so its integer key to the same value, stops its pushes.

Y1: a push applies. KB45 lists a change of an integer key, but here no key changes, as when an app saves a whole record.

Cause: Turso logs such an update without the row's old values, and its push then fails on the phone with
"cdc_mode must be set". No batch is sent, so the rewriting that KB45 proposes can't mend this or a real change
of key. A copy whose key is not the rowid might.

With --control, the UPDATE leaves out the key.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state)"
KEY = "" if CONTROL else "id = 1, "

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'open'), (7, 'open')")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql(f"UPDATE jobs SET {KEY}state = 'done' WHERE id = 1")
    phone.refusal("push")
    phone.refusal("pull")
    refusal = phone.refusal("UPDATE jobs SET state = 'done' WHERE id = 7", "push")
    got = c.rows("acme", "SELECT * FROM jobs")
    finish(
        got == [[1, "done"], [7, "done"]],
        f"the home has {got}, and the last push got: {refusal or 'success'}",
    )
