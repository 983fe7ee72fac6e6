"""An upsert of several rows in a table with a UNIQUE column and no primary key fails each push until a pull has replayed it.

Y1: a push applies. Neither the manual nor the known issues rule this out.

Cause: `take_upserted` in crates/sync/src/notes/keyless.rs looks for the upsert's insert only just after its note.
Turso 0.7 records a later row's note after all of its statement's changes, so the insert runs too.

With --control, each row has its own statement.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

ROWS = ["('nut', 5)", "('bolt', 7)"]

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE stock(part TEXT UNIQUE, count)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO stock VALUES ('bolt', 1)")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    for rows in ROWS if CONTROL else [", ".join(ROWS)]:
        phone.sql(
            f"INSERT INTO stock VALUES {rows} ON CONFLICT(part) DO UPDATE SET count = excluded.count"
        )
    phone.refusal("push")
    refusal = phone.refusal("pull", "push")
    got = c.rows("acme", "SELECT count FROM stock ORDER BY 1")
    finish(not refusal and got == [[5], [7]], f"the home has {got}. {refusal}")
