"""A push succeeds but deletes a row that the phone inserted again after an upsert and a delete of several rows.

Promise: Y1, a push applies wholly and once. The next pull takes the row from the phone too. 0.4.0 keeps it.
Cause: in crates/sync/src/notes/replaces.rs, `find` takes the clash note of an earlier upsert or
INSERT OR IGNORE for that of a REPLACE. `replace` then moves the insert up to the place of the noted row's
delete, ahead of the other deletes, and one of those has the inserted row's own key.
With --control, the phone's first statement is an UPDATE, which takes no note.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

UPSERT = "INSERT INTO items VALUES ('a', 2) ON CONFLICT(id) DO UPDATE SET count = excluded.count"
IGNORED = "INSERT OR IGNORE INTO items VALUES ('a', 2)"
READ = "SELECT * FROM items ORDER BY id"

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE items(id TEXT PRIMARY KEY, count INT)")
    wrong: list[str] = []
    tries = [(TURSO_JS, UPSERT), (TURSO_JS, IGNORED), (TURSO_PYTHON, IGNORED)]
    for number, (client, first) in enumerate(tries):
        c.create(db := f"acme-{number}", "field")
        c.rows(db, "INSERT INTO items VALUES ('a', 1), ('b', 1)")
        phone = Phone(c, client, f"{db}/schema/1", db)
        first = first.replace("VALUES", "VALUES ('c', 2),") if first == UPSERT else first
        phone.sql("UPDATE items SET count = 2 WHERE id = 'a'" if CONTROL else first)
        phone.sql("DELETE FROM items")
        phone.sql("INSERT INTO items VALUES ('b', 5)")
        phone.sql("INSERT INTO items VALUES ('d', 6)")
        phone.sync()
        home, file = c.rows(db, READ), phone.sql(READ)
        if not home == file == [["b", 5], ["d", 6]]:
            wrong.append(f"{client} after {first[:16]}: the home has {home} and the file {file}")
        phone.close()
    finish(not wrong, f"every call succeeded, and row b is lost in these tries: {wrong}")
