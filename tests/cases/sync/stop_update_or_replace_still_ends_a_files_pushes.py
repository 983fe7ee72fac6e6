"""`UPDATE OR REPLACE` still fails every later push, if it displaces a row by a partial or an expression's index.

Y1. From JavaScript, so does one whose own rows displace each other by a plain `UNIQUE` column.
Cause: `delete_displaced` in crates/sync/src/notes/triggers/mod.rs knows only `Layout::unique_keys`, which leaves such
indexes out. The cause of the JavaScript form is not confirmed.

With --control, the index is plain, and one row is updated.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

SCHEMA = "CREATE TABLE users(id INTEGER PRIMARY KEY, email, gone); CREATE UNIQUE INDEX i ON users{}"
ONE = "email = 'a' WHERE id = 2"
KINDS: list[tuple[str, str]] = [
    ("(email) WHERE gone IS NULL", ONE),
    ("(lower(email))", ONE),
    ("(email)", "email = 'c'"),
]

with cluster() as c:
    failed: list[str] = []
    for number, (key, sets) in enumerate([("(email)", ONE)] if CONTROL else KINDS):
        c.publish(f"app{number}", 1, SCHEMA.format(key))
        for name, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
            db = f"{name}-{number}"
            c.create(db, f"app{number}")
            c.rows(db, "INSERT INTO users(email) VALUES ('a'), ('b')")
            phone = Phone(c, client, f"{db}/schema/1", db)
            if phone.refusal(f"UPDATE OR REPLACE users SET {sets}") and not CONTROL:
                continue  # A refusal on the phone strands nothing.
            refusal = [phone.refusal("push") for _ in range(3)][-1]
            if refusal or c.rows(db, "SELECT id FROM users") != [[2]]:
                failed.append(f"{name}, {key}: {refusal[-70:]}")
    finish(not failed, f"the third push: {failed or 'all right'}")
