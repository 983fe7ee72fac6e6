"""A plain insert ends a file's pushes, if its table has no primary key and a `UNIQUE … ON CONFLICT REPLACE` acts.

Y1. So do a `REPLACE`, and an upsert before a pull, by such a table's partial or expression's index. The phone is the
only writer, and all of these work on 0.4.0.
Cause: no note was taken of the displaced row, so the push had a bare delete by rowid, which the home refuses.

With --control, the constraint is a plain `UNIQUE`.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

ROW = "INTO prefs VALUES ('theme', 'dark')"
UPSERT = f"INSERT {ROW} ON CONFLICT DO UPDATE SET value = excluded.value"
INDEXED = "(name, value); CREATE UNIQUE INDEX i ON prefs(lower(name))"
KINDS: list[tuple[str, list[str]]] = [
    ("(name UNIQUE ON CONFLICT REPLACE, value)", [f"INSERT {ROW}"]),
    (INDEXED, [f"REPLACE {ROW}"]),
    (INDEXED, [UPSERT, "pull"]),
]
if CONTROL:
    KINDS = [("(name UNIQUE, value)", orders) for _, orders in KINDS[1:]]

with cluster() as c:
    failed: list[str] = []
    for number, (table, orders) in enumerate(KINDS):
        c.publish(f"app{number}", 1, f"CREATE TABLE log(line); CREATE TABLE prefs{table}")
        for name, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
            db = f"{name}-{number}"
            c.create(db, f"app{number}")
            c.rows(db, "INSERT INTO prefs VALUES ('theme', 'light')")
            phone = Phone(c, client, f"{db}/schema/1", db)
            phone.pull()
            c.rows(db, "INSERT INTO log VALUES (1)")
            assert not phone.refusal(*orders)
            refusal = [phone.refusal("push") for _ in range(3)][-1]
            if refusal or c.rows(db, "SELECT * FROM prefs") != [["theme", "dark"]]:
                failed.append(f"{db}: {refusal[-60:]}")
    finish(not failed, f"the third push: {failed or 'all right'}")
