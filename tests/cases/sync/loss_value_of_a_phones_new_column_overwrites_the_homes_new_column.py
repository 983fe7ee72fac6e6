"""If a phone and the home each add a column, the phone's values land in the home's column.

docs/live.md: "A push applies wholly and once, and the last to write a column wins." The client keeps unpushed rows by
position, and a pull puts the home's column before its own. Push::rewrite in crates/sync/src/push.rs accepts the ADD
COLUMN and the shifted rows.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone, verdict

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id TEXT PRIMARY KEY)")
    c.rows("acme", "INSERT INTO jobs VALUES ('a')")
    phone = Phone(c, TURSO_JS, "acme")
    phone.pull()
    c.rows("acme", "ALTER TABLE jobs ADD COLUMN city")
    c.rows("acme", "UPDATE jobs SET city = 'Leeds'")
    if CONTROL:
        phone.pull()
    refusal = phone.refusal(
        "ALTER TABLE jobs ADD COLUMN note", "UPDATE jobs SET note = 'ring'", "pull", "push"
    )
    rows = c.rows("acme", "SELECT * FROM jobs")
finish(*verdict(refusal, rows, [["a", "Leeds", "ring"]]))
