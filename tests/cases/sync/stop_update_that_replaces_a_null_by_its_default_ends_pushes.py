"""`UPDATE OR REPLACE` that sets a `NOT NULL DEFAULT` column of an own table to NULL fails every later push.

Y1 and Y2. An app's table refuses it at once. It works on 0.4.0, where the home gets the default. With no key, a pull drops it.
Likely cause: once a table has `BEFORE UPDATE` triggers, as every copy now has, the client records the update's values
before it puts in the default. The notes of a table with no key have the NULL too.

With --control, the update sets the default itself.
"""

from harness import cluster, finish
from live_kit import CONTROL, TURSO_JS, TURSO_PYTHON, Phone

UPDATE: str = "UPDATE OR REPLACE jobs SET state = " + ("'open'" if CONTROL else "NULL")
TABLE = "CREATE TABLE log(line); CREATE TABLE jobs(id INTEGER {}, state NOT NULL DEFAULT 'open')"

with cluster() as c:
    failed: list[str] = []
    for kind, key in ("keyed", "PRIMARY KEY"), ("keyless", ""):
        for name, client in ("js", TURSO_JS), ("python", TURSO_PYTHON):
            db = f"{kind}-{name}"
            c.create(db)
            for statement in TABLE.format(key).split(";"):
                c.rows(db, statement)
            c.rows(db, "INSERT INTO jobs VALUES (1, 'done')")
            phone = Phone(c, client, db, db)
            phone.sql(UPDATE)
            assert phone.sql("SELECT state FROM jobs") == [["open"]]
            c.rows(db, "INSERT INTO log VALUES (1)")
            refusal = [phone.refusal(it) for it in ("pull", "push", "push")][-1]
            got = c.rows(db, "SELECT state FROM jobs")
            if refusal or got != [["open"]]:
                failed.append(f"{db} has {got} after {refusal[-70:] or 'no error'}")
    finish(not failed, str(failed or "each home has the default"))
