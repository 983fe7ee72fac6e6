"""An upsert that sets an own table's text key fails every later push, or from Python after a pull deletes its children.

Y1. It is the usual upsert of all columns: a new row with a random id meets an old one by its unique email.
Cause: the client records the upsert as an insert under the new key, and an own table's note has too few columns for
`mend_upserts` in crates/sync/src/notes/keys.rs.

With --control, the upsert leaves the id alone.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

SCHEMA = """CREATE TABLE users(id TEXT PRIMARY KEY, email TEXT UNIQUE, name);
CREATE TABLE orders(id INTEGER PRIMARY KEY, user REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE)"""
UPSERT: str = (
    "INSERT INTO users VALUES ('u2', 'a@x', 'Anna') ON CONFLICT(email) DO UPDATE SET name = excluded.name"
    + ("" if CONTROL else ", id = excluded.id")
)

with cluster() as c:
    failed: list[str] = []
    for name, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
        for first in "push", "pull":
            db = f"{name}-{first}"
            c.create(db)
            for statement in SCHEMA.split(";"):
                c.rows(db, statement)
            c.rows(db, "INSERT INTO users VALUES ('u1', 'a@x', 'Ann')")
            phone = Phone(c, client, db, db)
            if phone.refusal(UPSERT) and not CONTROL:
                continue  # A refusal on the phone strands nothing.
            c.rows(db, "INSERT INTO orders VALUES (1, 'u1')")
            refusal = [phone.refusal(it) for it in (first, "push", "push")][-1]
            got = c.rows(db, "SELECT name, (SELECT count(*) FROM orders) FROM users")
            if refusal or got != [["Anna", 1]]:
                failed.append(f"{db}: {got} after {refusal[-70:] or 'no error'}")
    finish(not failed, f"users and their orders: {failed or 'all right'}")
