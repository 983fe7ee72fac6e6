"""Turso's clients abort their app if a transaction goes on after a bulk upsert has failed at a later row.

Y1. It is so with a plain, a partial or an expression's unique index, in app and own tables, and not in 0.4.0.
The client's panic is at page_cache.rs:284.
Likely cause: a unique index takes notes of clashes, whose triggers keep cursors on pages that the failed statement
gives back.

With --control, the app rolls back before it tries again.
"""

import live_kit
from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

# The kit's Python phone commits after each statement.
live_kit.IN_PYTHON = live_kit.IN_PYTHON.replace("    db.commit()\n", "")

TABLE = "CREATE TABLE users(id INTEGER PRIMARY KEY, email, name NOT NULL, deleted_at)"
KEYS: list[str] = ["(lower(email))", "(email) WHERE deleted_at IS NULL", "(email)"]


def rows(name: str) -> str:
    return "INSERT INTO users(email, name) VALUES " + ", ".join(
        f"('{n}@x', '{name}')" for n in range(300)
    )


with cluster() as c:
    aborted: list[str] = []
    for number, key in enumerate(KEYS):
        c.publish(f"app{number}", 1, f"{TABLE}; CREATE UNIQUE INDEX by_email ON users{key}")
        upsert = f" ON CONFLICT{key} DO UPDATE SET name = nullif(excluded.name, '')"
        for name, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
            db = f"{name}-{number}"
            c.create(db, f"app{number}")
            c.rows(db, rows("old"))
            phone = Phone(c, client, f"{db}/schema/1", db)
            phone.sql("BEGIN")
            assert "NOT NULL" in phone.refusal(rows("new") + ", ('0@x', '')" + upsert)
            if CONTROL:
                assert not phone.refusal("ROLLBACK", "BEGIN")
            try:
                assert not phone.refusal(rows("new") + upsert, "COMMIT", "push")
                assert c.rows(db, "SELECT DISTINCT name FROM users") == [["new"]]
            except ValueError:
                aborted.append(f"{name}, {key}: exit {phone.process.wait()}")
    finish(not aborted, f"apps that aborted: {aborted or 'none'}")
