"""In JavaScript, pushed updates and deletes of rows with a NULL in their key are lost.

docs/live.md: "A push applies wholly and once, and the last to write a column wins." The client looks for the row with
`= NULL`, and Push::rewrite in crates/sync/src/push.rs lets that pass.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone, verdict

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE stock(part, size, count, PRIMARY KEY(part, size))")
    size = "'large'" if CONTROL else "NULL"
    c.rows("acme", f"INSERT INTO stock VALUES ('nut', {size}, 1), ('bolt', {size}, 1)")
    phone = Phone(c, TURSO_JS, "acme")
    phone.pull()
    refusal = phone.refusal(
        "DELETE FROM stock WHERE part = 'nut'", "UPDATE stock SET count = 2", "push"
    )
    rows = c.rows("acme", "SELECT part, count FROM stock")
finish(*verdict(refusal, rows, [["bolt", 2]]))
