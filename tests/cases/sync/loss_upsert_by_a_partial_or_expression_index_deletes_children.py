"""An upsert by a partial or an expression's unique index deletes the row's children, if a pull comes before its push.

Y1 and Y2. No call fails. The file is new, and the cluster is finalized.
Cause: `Layout::read` in crates/sync/src/notes/layout.rs left such indexes out, so the upsert took no note of a
clash. A pull replays it as a delete and an insert, which the home ran as they were.

With --control, the index is a plain one.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

SCHEMA = """CREATE TABLE users(id INTEGER PRIMARY KEY, email, name, deleted_at);
CREATE UNIQUE INDEX by_email ON users{};
CREATE TABLE orders(id INTEGER PRIMARY KEY, user REFERENCES users ON DELETE CASCADE)"""
UPSERT = "INSERT INTO users(email, name) VALUES ('a@x', 'Anna') ON CONFLICT{} DO UPDATE SET name = excluded.name"
KEYS: list[str] = ["(email)"] if CONTROL else ["(email) WHERE deleted_at IS NULL", "(lower(email))"]

with cluster() as c:
    lost: list[str] = []
    for number, key in enumerate(KEYS):
        c.publish(f"app{number}", 1, SCHEMA.format(key))
        for name, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
            db = f"{name}-{number}"
            c.create(db, f"app{number}")
            c.rows(db, "INSERT INTO users VALUES (1, 'a@x', 'Ann', NULL)")
            phone = Phone(c, client, f"{db}/schema/1", db)
            phone.sql(UPSERT.format(key))
            c.rows(db, "INSERT INTO orders VALUES (1, 1)")
            refusal = phone.refusal("pull", "push")
            got = c.rows(db, "SELECT name, (SELECT count(*) FROM orders) FROM users")
            if got != [["Anna", 1]]:
                lost.append(f"{name}, {key}: {got} after {refusal or 'no error'}")
    finish(not lost, f"users and their orders: {lost or 'all kept'}")
