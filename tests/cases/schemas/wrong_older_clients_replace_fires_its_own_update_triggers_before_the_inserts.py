"""Once a release adds an `updated_at` trigger, an older client's `REPLACE` fires its own update triggers too, before the insert's, and can fail with `SQLITE_CORRUPT`.

Promise: old versions go on working (V1), and a table's other triggers fire once (V18). The older client's audit log gets an
update that nobody made, ahead of the insert. Its search index is told to delete an entry that it doesn't have yet, which
fails while the index has fewer words than the new text.

`--control` leaves the trigger out of the release.
"""

import sys

from harness import Failure, cluster, finish

TOUCH = "CREATE TRIGGER touch AFTER UPDATE OF body ON notes BEGIN UPDATE notes SET updated_at = datetime() WHERE id = new.id; END"

with cluster() as c:
    c.publish(
        "pad",
        1,
        """CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT); CREATE TABLE log(op TEXT);
CREATE VIRTUAL TABLE search USING fts5(body, content=notes, content_rowid=id);
CREATE TRIGGER bi BEFORE INSERT ON notes BEGIN INSERT INTO search(search, rowid, body) SELECT 'delete', id, body FROM notes WHERE id = new.id; END;
CREATE TRIGGER ai AFTER INSERT ON notes BEGIN INSERT INTO search(rowid, body) VALUES (new.id, new.body); INSERT INTO log VALUES ('saved'); END;
CREATE TRIGGER au AFTER UPDATE ON notes BEGIN INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body);
INSERT INTO search(rowid, body) VALUES (new.id, new.body); INSERT INTO log VALUES ('updated'); END""",
    )
    c.create("acme", "pad")
    c.rows("acme", "INSERT INTO notes VALUES (1, 'pump'), (2, 'the valve leaks')")
    c.publish(
        "pad",
        2,
        "ALTER TABLE notes ADD COLUMN updated_at TEXT;"
        + ("" if "--control" in sys.argv else TOUCH),
    )
    c.rows("acme/schema/2", "DELETE FROM log")
    c.rows("acme/schema/1", "REPLACE INTO notes VALUES (1, 'boiler')")
    log, error = c.rows("acme/schema/1", "SELECT op FROM log"), None
    try:
        c.rows("acme/schema/1", "REPLACE INTO notes VALUES (1, 'the boiler in the cellar is cold')")
    except Failure as failure:
        error = failure
    finish(
        log == [["saved"]] and not error,
        f"one REPLACE logged {log}, and the next one's error was {error}",
    )
