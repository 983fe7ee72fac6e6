"""Older clients find deleted rows, if 0.4.1 published the drop of a table with a search index.

A newer client's delete of a parent reaches the dropped table's rows, and fires none of its triggers. It must be
refused, and only if it reaches a row. The planted bug publishes as 0.4.1 did.
"""

import os

from harness import Failure, cluster, finish

os.environ["TIDEWATER_PLANT"] = "drop-kept-up-tables"
SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, title);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job {}, body);
CREATE VIRTUAL TABLE search USING fts5(body);
CREATE TRIGGER i AFTER INSERT ON notes BEGIN INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;
CREATE TRIGGER d AFTER DELETE ON notes BEGIN DELETE FROM search WHERE rowid = old.id; END;"""
KEYS = {"cascade": "REFERENCES jobs ON DELETE CASCADE", "plain": "NOT NULL REFERENCES jobs"}
READS = ["SELECT id FROM notes ORDER BY 1", "SELECT rowid FROM search('leak') ORDER BY 1"]

with cluster() as c:
    for db, key in KEYS.items():
        old, new = f"{db}/schema/1", f"{db}/schema/2"
        c.publish(db, 1, SCHEMA.format(key))
        c.create(db, db)
        c.rows(db, "INSERT INTO jobs(id) VALUES (1), (2), (3)")
        c.rows(db, "INSERT INTO notes VALUES (1, 1, 'leak'), (2, 2, 'leak')")
        c.publish(db, 2, "DROP TABLE notes")
        c.rows(new, "UPDATE jobs SET title = 'edited'")
        c.rows(new, "DELETE FROM jobs WHERE id = 3")
        try:
            c.rows(new, "DELETE FROM jobs WHERE id = 1")
        except Failure as failure:
            assert "as a client of version 1" in failure.message, failure
            assert c.rows(new, "SELECT id FROM jobs") == [[1], [2]]
            assert [c.rows(old, it) for it in READS] == [[[1], [2]]] * 2
            c.rows(old, "DELETE FROM notes WHERE job = 1")
            c.rows(new, "DELETE FROM jobs WHERE id = 1")
        if (got := [c.rows(old, it) for it in READS]) != [[[2]]] * 2:
            finish(False, f"an older client's notes and search give {got} under the {db} key")
        c.manage("PUT", f"apps/{db}/versions/3", {"sql": "", "retire_before": 2})
        c.rows(new, "DELETE FROM jobs")
finish(True, "no search found a deleted row")
