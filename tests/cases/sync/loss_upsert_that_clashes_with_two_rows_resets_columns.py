"""An upsert whose keys clash with two rows undoes others' columns, and after a pull deletes its row's children.

Y1. Cause: `is_open_clash` in crates/sync/src/notes/triggers/mod.rs knows only the last row that was noted.

With --control, both keys are one row's.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

SCHEMA = """CREATE TABLE people(id TEXT PRIMARY KEY, email UNIQUE, team, phone);
CREATE TABLE notes(id INTEGER PRIMARY KEY, person REFERENCES people ON DELETE CASCADE)"""

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO people VALUES ('a', 'a@x', 1, 'old'), ('b', 'b@x', 1, 'old')")
    phone = Phone(c, TURSO_JS, "acme/schema/1")
    phone.sql(
        f"INSERT INTO people(id, email) VALUES ('{'a' if CONTROL else 'b'}', 'a@x') "
        "ON CONFLICT(email) DO UPDATE SET phone = 'new'"
    )
    c.rows("acme", "UPDATE people SET team = 2")
    c.rows("acme", "INSERT INTO notes VALUES (1, 'a')")
    refusal = phone.refusal("pull", "push")
    [got, _] = c.rows(
        "acme", "SELECT team, phone, (SELECT count(*) FROM notes) FROM people ORDER BY id"
    )
    finish(not refusal and got == [2, "new", 1], f"team, phone, notes: {got}. {refusal}")
