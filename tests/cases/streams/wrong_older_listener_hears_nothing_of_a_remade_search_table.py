"""An older version's listener is told when a search table is made again, and then hears its changes.

F2 and docs/schema-changes.md: all versions share one virtual table of each name.
"""

from harness import Failure, cluster, finish
from streams_kit import Mirror, database_events, last_lsn

REMAKE = """
CREATE TABLE scratch AS SELECT rowid AS id, body FROM notes;
DROP TABLE notes;
CREATE VIRTUAL TABLE notes USING fts5(body, tags);
INSERT INTO notes(rowid, body) SELECT id, body FROM scratch WHERE id > 1;
DROP TABLE scratch;
"""

with cluster() as c:
    c.publish("field", 1, "CREATE VIRTUAL TABLE notes USING fts5(body);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO notes VALUES ('left out'), ('kept')")
    before = last_lsn(c, "acme")
    c.publish("field", 2, REMAKE)
    after = last_lsn(c, "acme/schema/2")
    c.rows("acme/schema/2", "INSERT INTO notes VALUES ('new', 'tag'), ('gone', 'tag')")
    c.publish("field", 3, "DELETE FROM notes WHERE body = 'gone'")
    c.rows("acme/schema/3", "SELECT 1")

    mirror = Mirror()
    for event in database_events(c, "acme/schema/1", after):
        mirror.apply(event)
    if (got := mirror.rows("notes_content", "id", "c0", "c1")) != [[3, "new", None]]:
        finish(False, f"the listener has {got}")
    try:
        database_events(c, "acme/schema/1", before)
    except Failure as failure:
        finish(failure.code == "PAST_RETENTION" and "notes" in str(failure), str(failure))
    finish(False, "the listener kept a row that the release left out")
