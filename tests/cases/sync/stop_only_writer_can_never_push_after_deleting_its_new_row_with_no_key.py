"""A database's only writer can never push again, once it deletes a new row with no key that the home's cascade or trigger deletes too.

Y1 and E2: the error blames "another writer", and there is none. A file has no foreign keys, so apps delete children
themselves. A pull doesn't help, and every later write is stranded.

Cause: for a row with `IS_OWN`, `apply` in crates/sync/src/notes/keyless.rs now refuses if any row has half its values.
`Departed::effects` excuses only a direct cascade from a primary key. It misses a cascade through two tables, a foreign
key to a UNIQUE column, and a trigger.

With --control, the phone deletes the child before its parent.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

SITES = """CREATE TABLE sites(id TEXT PRIMARY KEY);
CREATE TABLE jobs(id TEXT PRIMARY KEY, code TEXT UNIQUE, site REFERENCES sites ON DELETE CASCADE);"""
JOB = "DELETE FROM jobs WHERE id = 'a'"
KINDS = {
    "two-levels": (
        "(job REFERENCES jobs ON DELETE CASCADE, tag)",
        "ab",
        "DELETE FROM sites WHERE id = 's'",
    ),
    "unique-column": ("(job REFERENCES jobs(code) ON DELETE CASCADE, tag)", "AB", JOB),
    "trigger": (
        "(job, tag); CREATE TRIGGER tidy AFTER DELETE ON jobs BEGIN DELETE FROM tags WHERE job = old.id; END",
        "ab",
        JOB,
    ),
}

with cluster() as c:
    failed = {}
    for app, (tags, (gone, kept), delete) in KINDS.items():
        c.publish(app, 1, f"{SITES} CREATE TABLE tags{tags}")
        for name, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
            c.create(db := f"{app}-{name}", app)
            phone = Phone(c, client, f"{db}/schema/1", db)
            phone.sql("INSERT INTO sites VALUES ('s'), ('t')")
            phone.sql("INSERT INTO jobs VALUES ('a', 'A', 's'), ('b', 'B', 't')")
            phone.sql(f"INSERT INTO tags VALUES ('{kept}', 'urgent')")
            phone.sync()
            phone.sql(f"INSERT INTO tags VALUES ('{gone}', 'urgent')")
            for sql in [delete, f"DELETE FROM tags WHERE job = '{gone}'"][:: -1 if CONTROL else 1]:
                phone.sql(sql)
            phone.refusal("push")
            c.rows(db, "INSERT INTO sites VALUES ('so that the pull brings something')")
            refusal = phone.refusal("pull", "push")
            if refusal or c.rows(db, "SELECT job FROM tags") != [[kept]]:
                failed[db] = refusal
    finish(not failed, f"these can't push: {list(failed)} {next(iter(failed.values()), '')}")
