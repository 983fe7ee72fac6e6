"""Older clients find deleted rows, if 0.4.1 published the drop of a table with a search index.

A newer client's delete of a parent reaches the dropped table's rows, and fires none of its triggers. It must be
refused, and only if it reaches a row. The planted bug publishes as 0.4.1 did.
"""

import os

from harness import Failure, cluster, finish

os.environ["TIDEWATER_PLANT"] = "drop-kept-up-tables"
SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY, title);
CREATE TABLE notes(id INTEGER PRIMARY KEY, job REFERENCES jobs ON DELETE CASCADE, body);
CREATE VIRTUAL TABLE search USING fts5(body);
CREATE TRIGGER i AFTER INSERT ON notes BEGIN INSERT INTO search(rowid, body) VALUES (new.id, new.body); END;
CREATE TRIGGER d AFTER DELETE ON notes BEGIN DELETE FROM search WHERE rowid = old.id; END;"""
OLD, NEW = "acme/schema/1", "acme/schema/2"

with cluster() as c:

    def found() -> list[object]:
        reads = ["SELECT id FROM notes", "SELECT rowid FROM search('leak')"]
        return [c.rows(OLD, f"{it} ORDER BY 1") for it in reads]

    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs(id) VALUES (1), (2), (3)")
    c.rows("acme", "INSERT INTO notes VALUES (1, 1, 'leak'), (2, 2, 'leak')")
    c.publish("field", 2, "DROP TABLE notes")
    c.rows(NEW, "REPLACE INTO jobs VALUES (1, 'saved again')")
    c.rows(NEW, "DELETE FROM jobs WHERE id = 3")
    try:
        c.rows(NEW, "DELETE FROM jobs WHERE id = 1")
    except Failure as failure:
        assert "as a client of version 1" in failure.message, failure
        assert c.rows(NEW, "SELECT id FROM jobs") == [[1], [2]]
        assert found() == [[[1], [2]]] * 2
        c.rows(OLD, "DELETE FROM jobs WHERE id = 1")
    got = found()
    c.manage("PUT", "apps/field/versions/3", {"sql": "", "retire_before": 2})
    c.rows(NEW, "DELETE FROM jobs")
    finish(got == [[[2]]] * 2, f"an older client's notes and search give {got}")
