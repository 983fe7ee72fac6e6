"""An upsert in a file of 0.4.0 still deletes its row's children.

Y1 and P1. Cause: `refuse_remaking` in crates/sync/src/notes/triggers/unnoted.rs guards only tables that have a primary
key and that `Shape::has_followers` names, and only after finalizing.

With --control, each file pushes before it pulls.
"""

from harness import finish
from live_kit import CONTROL, TURSO_JS, Phone
from update_kit import front
from updating_kit import finalize, old_site, update

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, state);
CREATE TABLE jobs_notes(id INTEGER PRIMARY KEY, job REFERENCES jobs ON DELETE CASCADE);
CREATE TABLE tidied(id INTEGER PRIMARY KEY, state); CREATE TABLE tidied_notes(id INTEGER PRIMARY KEY, job);
CREATE TRIGGER tidy AFTER DELETE ON tidied BEGIN DELETE FROM tidied_notes WHERE job = old.id; END;
CREATE TABLE keyless(id INTEGER UNIQUE, state);
CREATE TABLE keyless_notes(id INTEGER PRIMARY KEY, job REFERENCES keyless(id) ON DELETE CASCADE)"""
OWN = [
    "CREATE TABLE own(id INTEGER PRIMARY KEY, state)",
    "CREATE TABLE own_notes(id INTEGER PRIMARY KEY, job REFERENCES own ON DELETE CASCADE)",
]
TABLES: dict[str, str] = {
    "unfinalized": "jobs",
    "cascade": "jobs",
    "trigger": "tidied",
    "keyless": "keyless",
    "own": "own",
}

with old_site() as s:
    s.publish(1, SCHEMA)
    door = front(s)
    phones = {db: Phone(door, TURSO_JS, f"{db}/schema/1", db) for db in TABLES}
    for db, table in TABLES.items():
        s.create(db)
        for sql in [*OWN, f"INSERT INTO {table} VALUES (1, 'open')"]:
            s.rows(db, sql)
        phones[db].pull()
    update(s)
    got = {}
    for db, table in TABLES.items():
        s.rows(db, f"INSERT INTO {table}_notes VALUES (1, 1), (2, 1)")
        upsert = f"INSERT INTO {table} VALUES (1, 'done') ON CONFLICT(id) DO UPDATE SET state = excluded.state"
        refusal = phones[db].refusal(upsert, *["pull", "push"][:: -1 if CONTROL else 1])
        got[db] = (
            s.rows(db, f"SELECT count(*) FROM {table}_notes")[0][0],
            refusal[-60:] or "no error",
        )
        if db == "unfinalized":
            finalize(s)
    lost = [db for db, (count, _) in got.items() if count != 2]
    finish(not lost, f"notes were lost in {lost}. Of 2, these are left: {got}")
