"""On a phone, `SELECT DISTINCT` takes '007' and 7 in a retyped column for two values, and the home for one.

journal/bugs/phone-compares-a-retyped-column-as-written.md has the cause.
"""

from harness import cluster, finish
from sync_kit import Phone

COUNT = "SELECT count(*) FROM (SELECT DISTINCT cost FROM jobs)"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, cost TEXT)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES ('a', '007')")
    c.publish("field", 2, "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER")
    c.rows("acme/schema/2", "INSERT INTO jobs VALUES ('b', 7)")
    phone = Phone(c, "acme/schema/2")
    assert phone.sync() is None
    homes, mine = c.rows("acme/schema/2", COUNT), phone.sql(COUNT)
    finish(mine == homes, f"the home counts {homes}, and the phone {mine}")
