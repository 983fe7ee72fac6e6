"""A phone's upsert of a job deletes the job's notes at the home, if the phone pulls before it pushes.

Y1 and P1: a push applies what the phone wrote, and confirmed rows stay. The app deleted nothing.

Cause: a pull replays each unpushed upsert as `ON CONFLICT(id) DO UPDATE SET id = excluded.id, ...`.
Turso logs an upsert that sets an integer key as a delete and an insert, even if the key stays the same.
`Push::rewrite` in crates/sync/src/push.rs runs both, so `ON DELETE CASCADE` and delete triggers act at the
home. An upsert that itself sets every column needs no pull. Both of Turso's clients do this.

With --control, the phone pushes its upsert of one column before it pulls.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone, verdict

SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job REFERENCES jobs ON DELETE CASCADE);
"""
UPSERT = "INSERT INTO jobs VALUES (1, 'done') ON CONFLICT(id) DO UPDATE SET state = excluded.state"
WAYS = [[UPSERT]] if CONTROL else [[UPSERT, "pull"], [f"{UPSERT}, id = excluded.id"]]

with cluster() as c:
    c.publish("field", 1, SCHEMA)
    verdicts: list[tuple[bool, str]] = []
    for client in (TURSO_JS, TURSO_PYTHON):
        for orders in WAYS:
            db = f"acme-{len(verdicts)}"
            c.create(db, "field")
            c.rows(db, "INSERT INTO jobs VALUES (1, 'open')")
            phone = Phone(c, client, f"{db}/schema/1", db)
            phone.pull()
            c.rows(db, "INSERT INTO notes VALUES (1, 1), (2, 1)")
            refusal = phone.refusal(*orders, "push", "pull")
            got = c.rows(db, "SELECT state, (SELECT count(*) FROM notes) FROM jobs")
            verdicts.append(verdict(refusal, got, [["done", 2]]))
    finish(all(it[0] for it in verdicts), "; ".join(it[1] for it in verdicts))
