"""A phone that deletes a parent and then its child in a table with no primary key is refused for good, as if another wrote.

Promise: Y1 and E2. Nobody else wrote, and the error says to put back values that the home still has.
The file has no foreign keys, so its app must delete the children itself. 0.4.0 applies this push.
Cause: ON DELETE SET NULL changes the child earlier in the same push, so `apply` in
crates/sync/src/notes/keyless.rs finds no row with the noted values. Only triggers' columns count as unsure.
With --control, the phone deletes the child first.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

SCHEMA = """CREATE TABLE jobs(id TEXT PRIMARY KEY);
CREATE TABLE notes(job TEXT REFERENCES jobs ON DELETE SET NULL, body TEXT)"""
DELETES = ["DELETE FROM jobs WHERE id = 'a'", "DELETE FROM notes WHERE body = 'call first'"]

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    stuck: list[str] = []
    for number, client in enumerate([TURSO_JS, TURSO_PYTHON]):
        c.create(db := f"acme-{number}", "field")
        c.rows(db, "INSERT INTO jobs VALUES ('a')")
        c.rows(db, "INSERT INTO notes VALUES ('a', 'call first')")
        phone = Phone(c, client, f"{db}/schema/1", db)
        for sql in DELETES[::-1] if CONTROL else DELETES:
            phone.sql(sql)
        phone.refusal("push")
        c.rows(db, "INSERT INTO jobs VALUES ('so that the pull has pages')")
        refusal = phone.refusal("pull", "push")
        if refusal or c.rows(db, "SELECT * FROM notes"):
            stuck.append(f"{client}: {refusal}")
        phone.close()
    finish(not stuck, f"these phones can't push, even after a pull: {stuck}")
