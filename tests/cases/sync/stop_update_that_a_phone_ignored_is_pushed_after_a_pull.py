"""In a table with no primary key, an update that the phone ignored for a CHECK is pushed after a pull, and stops its pushes.

Promise: Y1. The file breaks no constraint, and 0.4.0 applies this push.
Cause: the note is taken before the constraint is checked. `mend` in crates/sync/src/notes/keyless.rs guesses
that an update was ignored from the counts of notes and updates, and a replay changes those counts.
With --control, the phone doesn't pull before it pushes.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE stock(part INT, shelf TEXT, count INT CHECK (count > 0))")
    stuck: list[str] = []
    for number, client in enumerate([TURSO_JS, TURSO_PYTHON]):
        c.create(db := f"acme-{number}", "field")
        c.rows(db, "INSERT INTO stock VALUES (1, 'a', 1), (2, 'b', 2), (3, 'c', 3)")
        phone = Phone(c, client, f"{db}/schema/1", db)
        phone.sql("UPDATE stock SET shelf = 'z' WHERE part = 1")
        phone.sql("UPDATE OR IGNORE stock SET count = count - 2")
        c.rows(db, "INSERT INTO stock VALUES (4, 'd', 4)")
        if refusal := phone.refusal(*([] if CONTROL else ["pull"]), "push"):
            stuck.append(f"{client}: {refusal}")
        phone.close()
    finish(not stuck, f"these phones can't push: {stuck}")
