"""A phone's delete of its new row with no primary key is dropped if another writer changed that row.

Y1. Cause: the row has another rowid at the home, so `apply` in crates/sync/src/notes/keyless.rs takes it for gone.

With --control, the rowids agree, and the push is refused.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE visits(site, owner, hours)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO visits VALUES ('old', 'ann', 1)")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql("INSERT INTO visits VALUES ('mill', 'ann', 1)")
    if not CONTROL:
        c.rows("acme", "DELETE FROM visits")
    phone.push()
    c.rows("acme", "UPDATE visits SET owner = 'bob' WHERE site = 'mill'")
    refusal = phone.refusal("DELETE FROM visits WHERE site = 'mill'", "push")
    got = c.rows("acme", "SELECT owner FROM visits WHERE site = 'mill'")
    finish("another writer" in refusal or not (got or refusal), f"the home has {got}. {refusal}")
