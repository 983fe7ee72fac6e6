"""After an upsert of several rows and a pull, a row that the phone deletes and inserts again keeps its old values at the home.

Y1 and P1: a push applies wholly. No call fails, and the next pull takes the values from the phone too.

Cause: Turso 0.7 records the notes of a statement's later rows after all its changes. The trigger "no clash" parts
them from a later DELETE only if `follows_clash()`, but a pull records its own note last. `find` in
crates/sync/src/notes/replaces.rs passes over that note, and takes the DELETE and INSERT for the replayed upsert.
It drops the DELETE, and `SetColumns::narrow` now cuts the INSERT down to the upsert's columns.

With --control, the phone doesn't pull.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone, verdict

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, state, price)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES ('a', 'open', 10), ('b', 'open', 10)")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql(
        "INSERT INTO jobs(id, state) VALUES ('a', 'done'), ('b', 'done') "
        "ON CONFLICT(id) DO UPDATE SET state = excluded.state"
    )
    c.rows("acme", "INSERT INTO jobs VALUES ('z', 'open', 1)")
    if not CONTROL:
        phone.pull()
    phone.sql("DELETE FROM jobs WHERE id = 'b'")
    refusal = phone.refusal("INSERT INTO jobs VALUES ('b', 'new', 99)", "push", "pull")
    rows = c.rows("acme", "SELECT * FROM jobs WHERE id = 'b'")
    finish(*verdict(refusal, rows, [["b", "new", 99]]))
