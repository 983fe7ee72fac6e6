"""An older client's `REPLACE` in a table with a text key breaks the full-text index that a later release added: searches fail with SQLITE_CORRUPT.

Promise: schema-changes.md: its `REPLACE` "does to newer columns and tables what their `UPDATE` would" (V4). The
triggers are those of SQLite's manual.

`--control` saves with `UPDATE`.
"""

import sys

from harness import Failure, cluster, finish

CONTROL = "--control" in sys.argv

DELETE = "INSERT INTO search(search, rowid, body) VALUES ('delete', old.rowid, old.body);"
INSERT = "INSERT INTO search(rowid, body) VALUES (new.rowid, new.body);"
RELEASE = f"""CREATE VIRTUAL TABLE search USING fts5(body, content='notes');
INSERT INTO search(search) VALUES ('rebuild');
CREATE TRIGGER a AFTER INSERT ON notes BEGIN {INSERT} END;
CREATE TRIGGER b AFTER DELETE ON notes BEGIN {DELETE} END;
CREATE TRIGGER c AFTER UPDATE ON notes BEGIN {DELETE} {INSERT} END;"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE notes(id TEXT PRIMARY KEY, body TEXT)")
    c.create("acme", "field")
    c.publish("field", 2, RELEASE)
    c.rows("acme/schema/1", "INSERT INTO notes VALUES ('a', 'pump')")
    c.rows(
        "acme/schema/1",
        "UPDATE notes SET body = 'valve'"
        if CONTROL
        else "REPLACE INTO notes VALUES ('a', 'valve')",
    )
    try:
        found = c.rows("acme/schema/2", "SELECT body FROM search('pump')")
    except Failure as failure:
        found = failure.message
    finish(found == [], f"a search for the old word gives {found}")
