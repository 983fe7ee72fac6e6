"""A file's change of key in an own table loses its other columns if Turso 0.7 made it and 0.8 pushes it.

Y1. Cause: the note of 0.7 comes first and has only the key, so the sound update that follows would find no row.

With --control, one client does both.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

with cluster() as c:
    got = {}
    for db, orders in ("pushing", ["push"]), ("pulling", ["pull", "push"]):
        c.create(db)
        c.rows(db, "CREATE TABLE jobs(id TEXT PRIMARY KEY, state)")
        c.rows(db, "INSERT INTO jobs VALUES ('a', 'open'), ('b', 'open')")
        phone = Phone(c, TURSO_PYTHON if CONTROL else TURSO_JS, db, db)
        phone.sql("UPDATE jobs SET id = upper(id), state = 'done'")
        phone.close()
        c.rows(db, "INSERT INTO jobs VALUES ('z', 'done')")
        refusal = Phone(c, TURSO_PYTHON, db, db).refusal(*orders)
        got[db] = refusal or c.rows(db, "SELECT id || state FROM jobs ORDER BY 1")
    finish(all(it == [["Adone"], ["Bdone"], ["zdone"]] for it in got.values()), str(got))
