"""An upsert by a partial or an expression's unique index undoes another writer's change to a column that it didn't set.

Y1. No call fails, and the table has no trigger or child.
Cause: the client pushes every column of such a row, and only the note of its clash lets it say which were set.

With --control, the index is a plain one.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

TABLE = "CREATE TABLE users(id INTEGER PRIMARY KEY, email, name, plan, deleted_at)"
UPSERT = "INSERT INTO users(email, name) VALUES ('a@x', 'Anna') ON CONFLICT{} DO UPDATE SET name = excluded.name"
KEYS: list[str] = ["(email)"] if CONTROL else ["(email) WHERE deleted_at IS NULL", "(lower(email))"]

with cluster() as c:
    lost: list[str] = []
    for number, key in enumerate(KEYS):
        c.publish(f"app{number}", 1, f"{TABLE}; CREATE UNIQUE INDEX by_email ON users{key}")
        for name, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
            db = f"{name}-{number}"
            c.create(db, f"app{number}")
            c.rows(db, "INSERT INTO users VALUES (1, 'a@x', 'Ann', 'free', NULL)")
            phone = Phone(c, client, f"{db}/schema/1", db)
            phone.sql(UPSERT.format(key))
            c.rows(db, "UPDATE users SET plan = 'paid'")
            refusal = phone.refusal("push")
            got = c.rows(db, "SELECT name, plan FROM users")
            if got != [["Anna", "paid"]]:
                lost.append(f"{name}, {key}: {got} after {refusal or 'no error'}")
    finish(not lost, f"changes that were undone: {lost or 'none'}")
