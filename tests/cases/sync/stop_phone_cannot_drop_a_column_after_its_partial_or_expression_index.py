"""A phone can't drop an own table's column after it drops that column's partial or expression unique index.

Y1. Nor can it rename a column that only the index's WHERE names.
Both work in 0.4.0. The error names an internal trigger, and gives no advice.
Cause: `note_clashes` names `Layout::computed_clashes`' columns in a trigger, which outlasts the index.

With --control, the index isn't unique.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

CASES: list[tuple[str, list[str]]] = [
    ("(lower(email))", ["DROP INDEX i", "ALTER TABLE users DROP COLUMN email"]),
    ("(email) WHERE gone IS NULL", ["DROP INDEX i", "ALTER TABLE users DROP COLUMN gone"]),
    ("(email) WHERE gone IS NULL", ["ALTER TABLE users RENAME COLUMN gone TO deleted_at"]),
]

with cluster() as c:
    failed: list[str] = []
    for number, (key, migration) in enumerate(CASES):
        for name, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
            db = f"{name}-{number}"
            c.create(db)
            c.rows(db, "CREATE TABLE users(id INTEGER PRIMARY KEY, email, gone)")
            c.rows(db, f"CREATE {'' if CONTROL else 'UNIQUE'} INDEX i ON users{key}")
            if refusal := Phone(c, client, db, db).refusal(*migration, "push", "pull"):
                failed.append(f"{db}: {refusal[-90:]}")
    finish(not failed, f"migrations that failed: {failed or 'none'}")
