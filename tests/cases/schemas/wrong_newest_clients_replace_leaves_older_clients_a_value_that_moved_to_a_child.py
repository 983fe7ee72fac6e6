"""After a column has moved to a child table, the newest client's `REPLACE` of the parent deletes the child, while older clients go on reading its value.

Promise: each version reads what the others write (V17).

Cause: a `REPLACE` keeps the dropped column, with the value that it had before the cascade cleared it.

`--control` saves the row with `UPDATE`.
"""

import sys

from harness import cluster, finish

FORWARD = """BEGIN DELETE FROM notes WHERE job = new.id AND new.note IS NULL;
INSERT INTO notes SELECT new.id, new.note WHERE new.note NOT NULL ON CONFLICT DO UPDATE SET note = excluded.note; END;"""
BACK = "BEGIN UPDATE jobs SET note = new.note WHERE id = new.job; END;"
EXPAND = f"""CREATE TABLE notes(job INTEGER PRIMARY KEY REFERENCES jobs ON DELETE CASCADE, note TEXT);
INSERT INTO notes SELECT id, note FROM jobs WHERE note NOT NULL;
CREATE TRIGGER a AFTER INSERT ON jobs {FORWARD} CREATE TRIGGER b AFTER UPDATE OF note ON jobs {FORWARD}
CREATE TRIGGER c AFTER INSERT ON notes {BACK} CREATE TRIGGER d AFTER UPDATE ON notes {BACK}
CREATE TRIGGER e AFTER DELETE ON notes BEGIN UPDATE jobs SET note = NULL WHERE id = old.job; END;"""
CONTRACT = "".join(f"DROP TRIGGER {it};" for it in "abcde") + "ALTER TABLE jobs DROP note"
SAVE = (
    "UPDATE jobs SET title = 'Tap'"
    if "--control" in sys.argv
    else "REPLACE INTO jobs VALUES (1, 'Tap')"
)

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT, note TEXT)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'Pump', 'Urgent')")
    c.publish("field", 2, EXPAND)
    c.publish("field", 3, CONTRACT)
    c.rows("acme/schema/3", SAVE)
    old = c.rows("acme/schema/1", "SELECT note FROM jobs WHERE note NOT NULL")
    new = c.rows("acme/schema/3", "SELECT note FROM notes")
    finish(old == new, f"the older client reads {old}, and the newest {new}")
