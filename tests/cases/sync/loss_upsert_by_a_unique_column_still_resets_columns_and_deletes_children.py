"""An upsert that finds its row by a UNIQUE column still undoes others' columns, and after a pull deletes the row's children.

Y1 and P1: "the last to write a column wins", and the app deleted nothing. It is the usual upsert with random keys.

Cause: `note_clashes` in crates/sync/src/notes/triggers/mod.rs records a `sqlite_gap` for each unique key. If the last
key has no clash, that gap is last in `turso_cdc`, so `follows_clash()` is false and only the `Open` note is taken.
`replaces::mend` then neither narrows the insert nor drops the replay's delete.

With --control, the upsert names the primary key.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

KEY, TARGET = ("a", "id") if CONTROL else ("random", "email")
SCHEMA = """CREATE TABLE people(id TEXT PRIMARY KEY, email UNIQUE, team, phone);
CREATE TABLE notes(id INTEGER PRIMARY KEY, person REFERENCES people ON DELETE CASCADE);"""

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    got = {}
    for db, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
        c.create(db, "field")
        c.rows(db, "INSERT INTO people VALUES ('a', 'a@x', 1, 'old')")
        phone = Phone(c, client, f"{db}/schema/1", db)
        phone.sql(
            f"INSERT INTO people(id, email, phone) VALUES ('{KEY}', 'a@x', 'new') "
            f"ON CONFLICT({TARGET}) DO UPDATE SET phone = excluded.phone"
        )
        c.rows(db, "UPDATE people SET team = 2")
        c.rows(db, "INSERT INTO notes VALUES (1, 'a')")
        refusal = phone.refusal("pull", "push")
        got[db] = refusal or c.rows(
            db, "SELECT team, phone, (SELECT count(*) FROM notes) FROM people"
        )
    finish(
        all(it == [[2, "new", 1]] for it in got.values()),
        f"team, phone, notes: {got}, for [2, 'new', 1]",
    )
