"""A phone's ADD COLUMN succeeds though the home's column of that name has another type, which converts its values.

docs/live.md: "A push applies wholly and once, and the last to write a column wins." look_for_added_column in
crates/sync/src/push.rs checks only the column's name.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone, verdict

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id TEXT PRIMARY KEY)")
    phone = Phone(c, TURSO_JS, "acme")
    phone.pull()
    c.rows("acme", "ALTER TABLE jobs ADD COLUMN zip " + ("TEXT" if CONTROL else "INTEGER"))
    refusal = phone.refusal(
        "ALTER TABLE jobs ADD COLUMN zip TEXT", "INSERT INTO jobs VALUES ('a', '00501')", "push"
    )
    rows = c.rows("acme", "SELECT zip FROM jobs")
finish(*verdict(refusal, rows, [["00501"]]))
