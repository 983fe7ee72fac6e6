"""After an upsert of several rows, an upsert of the last one by a UNIQUE column never reaches the home.

Y1 and P1: a push applies wholly. There is one writer, no pull in between, and no error.

Cause: the second upsert takes only an `Open` note. `find` in crates/sync/src/notes/replaces.rs gives it the first
one's trailing notes, and `SetColumns::narrow` then leaves out the column that it set.

With --control, the second upsert names the primary key.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone, verdict

KEY, TARGET = ("b", "id") if CONTROL else ("random", "email")

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE people(id TEXT PRIMARY KEY, email UNIQUE, team, phone)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO people VALUES ('a', 'a@x', 1, 'old'), ('b', 'b@x', 1, 'old')")
    refusal = Phone(c, TURSO_JS, "acme/schema/1").refusal(
        "INSERT INTO people(id, email, team) VALUES ('a', 'a@x', 2), ('b', 'b@x', 2) "
        "ON CONFLICT(id) DO UPDATE SET team = excluded.team",
        f"INSERT INTO people(id, email, phone) VALUES ('{KEY}', 'b@x', 'new') "
        f"ON CONFLICT({TARGET}) DO UPDATE SET phone = excluded.phone",
        "push",
        "pull",
    )
    finish(
        *verdict(
            refusal, c.rows("acme", "SELECT team, phone FROM people WHERE id = 'b'"), [[2, "new"]]
        )
    )
