"""An upsert in a table that the phone has made deletes the row's children, if the next call is its first pull of that table.

Y1 and Y2, and docs/live.md: "A phone may create its own tables". No call fails, and the children had been pushed.
Cause: the table has no triggers until a pull brings it, so the upsert takes no note, and the replay makes it a delete
and an insert. `refuse_remaking` in crates/sync/src/notes/triggers/unnoted.rs guards only a file that took no notes at all.

With --control, the phone pulls before the upsert too.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

SETUP: list[str] = [
    "CREATE TABLE lists(id INTEGER PRIMARY KEY, title)",
    "CREATE TABLE items(id INTEGER PRIMARY KEY, list REFERENCES lists(id) ON DELETE CASCADE)",
    "INSERT INTO lists VALUES (1, 'Shop')",
    "INSERT INTO items VALUES (1, 1)",
    "push",
]
UPSERT = "INSERT INTO lists VALUES (1, 'Shopping') ON CONFLICT DO UPDATE SET title = excluded.title"

with cluster() as c:
    lost: list[str] = []
    for db, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
        c.create(db)
        phone = Phone(c, client, db, db)
        assert not phone.refusal(*SETUP, *["pull"] * CONTROL, UPSERT)
        refusal = phone.refusal("pull", "push")
        got = c.rows(db, "SELECT title, (SELECT count(*) FROM items) FROM lists")
        if got[0][1] != 1 or (got != [["Shopping", 1]] and not refusal):
            lost.append(f"{db}: {got} after {refusal or 'no error'}")
    finish(not lost, f"lists and their items: {lost or 'all kept'}")
