"""In a database's own table, a pull drops the other columns of a JavaScript update that changed several rows' text keys.

Promise: Y1. Every call succeeds, and a row has its new key with its old value. 0.4.0 loses the whole update.
Cause: `note_keys` in crates/sync/src/notes/triggers.rs notes other columns only for an app's tables. Turso 0.7
records a later row's note after its update, so the replayed update finds no row, and the note moves only the key.
With --control, the phone doesn't pull before it pushes.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone, verdict

with cluster() as c:
    c.create("acme")
    c.rows("acme", "CREATE TABLE files(path TEXT PRIMARY KEY, state TEXT)")
    c.rows("acme", "INSERT INTO files VALUES ('a', 'live'), ('b', 'live')")
    phone = Phone(c, TURSO_JS, "acme")
    phone.sql("UPDATE files SET path = 'old/' || path, state = 'archived'")
    c.rows("acme", "INSERT INTO files VALUES ('z', 'live')")
    refusal = phone.refusal(*([] if CONTROL else ["pull"]), "push", "pull")
    phone.close()
    rows = c.rows("acme", "SELECT * FROM files WHERE path != 'z' ORDER BY 1")
    finish(*verdict(refusal, rows, [["old/a", "archived"], ["old/b", "archived"]]))
