"""A phone that drops a column and adds it again pushes an earlier row's values into the wrong columns.

docs/live.md: "A push applies wholly and once, and the last to write a column wins." The client names the columns of
unpushed rows by its present schema. Push::rewrite in crates/sync/src/push.rs accepts rows that come before a DROP
COLUMN of their table.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone, verdict

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(id TEXT PRIMARY KEY, fax, city)")
    phone = Phone(c, TURSO_JS, "acme")
    phone.pull()
    phone.sql("INSERT INTO jobs VALUES ('a', '555', 'Leeds')")
    if CONTROL:
        phone.push()
    refusal = phone.refusal(
        "ALTER TABLE jobs DROP COLUMN fax", "ALTER TABLE jobs ADD COLUMN fax", "push"
    )
    rows = c.rows("acme", "SELECT id, city FROM jobs")
finish(*verdict(refusal, rows, [["a", "Leeds"]]))
