"""A user's `REPLACE` deletes another user's row, which it can't see, if a trigger fills the table's unique column.

The triggers are those of the manual's "Convert a column". Ann saves a new job whose number Bob's job has. Her sync
succeeds, and Bob's job is gone. With --delete-trigger no trigger touches Bob's row at all in the real write: a
trigger that closes gaps after a delete runs only in the trial, and makes room there.

Promise: docs/sync-protocol.md, "Under a user's token, the write may remove only those rows and the user's row of its
own key", and docs/sync.md, "A phone may write only its user's rows". That page lets triggers change any row,
but no trigger here deletes one, and under --delete-trigger none runs.

journal/bugs/users-replace-was-tried-and-not-judged.md has the cause.

With --control the phone uses a plain INSERT or UPDATE, which is rejected.
"""

import sys

from harness import cluster, finish
from sync_kit import Phone, user_token

CONTROL, SHIFTS = "--control" in sys.argv, "--delete-trigger" in sys.argv
FIRST = "CREATE TABLE jobs(id TEXT PRIMARY KEY, technician TEXT, number INTEGER UNIQUE); PRAGMA sync = 'jobs by technician';"
EXPAND = """
ALTER TABLE jobs ADD COLUMN code TEXT;
UPDATE jobs SET code = 'J-' || number;
CREATE TRIGGER code_added AFTER INSERT ON jobs WHEN new.code IS NULL
BEGIN UPDATE jobs SET code = 'J-' || new.number WHERE id = new.id; END;
CREATE TRIGGER code_changed AFTER UPDATE OF number ON jobs WHEN new.code IS NOT 'J-' || new.number
BEGIN UPDATE jobs SET code = 'J-' || new.number WHERE id = new.id; END;
CREATE TRIGGER number_added AFTER INSERT ON jobs WHEN new.number IS NULL
BEGIN UPDATE jobs SET number = substr(new.code, 3) WHERE id = new.id; END;
CREATE TRIGGER number_changed AFTER UPDATE OF code ON jobs WHEN new.code IS NOT 'J-' || new.number
BEGIN UPDATE jobs SET number = substr(new.code, 3) WHERE id = new.id; END;
"""
CLOSE_GAPS = """CREATE TRIGGER close_gap AFTER DELETE ON jobs
BEGIN UPDATE jobs SET number = number - 1 WHERE number > old.number; END;"""

with cluster("--auth", "--lakes", 1) as c:
    c.publish("field", 1, FIRST)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES ('a', 'ann', 1), ('b', 'bob', 2)")
    c.publish("field", 2, CLOSE_GAPS if SHIFTS else EXPAND)
    ann = Phone(c, "acme/schema/2", user_token(c, "acme", "ann"))
    assert ann.sync() is None
    if SHIFTS:
        ann.sql(
            "UPDATE jobs SET number = 2" if CONTROL else "REPLACE INTO jobs VALUES ('a', 'ann', 2)"
        )
    else:
        ann.sql(
            f"{'INSERT' if CONTROL else 'REPLACE'} INTO jobs (id, technician, code) VALUES ('c', 'ann', 'J-2')"
        )
    error = ann.sync()
    rows = c.rows("acme", "SELECT * FROM jobs")
    finish(
        any(row[1] == "bob" for row in rows),
        f"Ann's sync gave {str(error)[:8]}, and the home has {rows}",
    )
