"""--only-deleted makes a row searchable that an update trigger had taken out of the index."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
TABLES = [
    "CREATE TABLE docs(id INTEGER PRIMARY KEY, body TEXT, private INTEGER DEFAULT 0)",
    "CREATE VIRTUAL TABLE search USING fts5(body, content=docs, content_rowid=id)",
    f"""CREATE TRIGGER added AFTER INSERT ON docs {"WHEN NOT new.private" if CONTROL else ""} BEGIN
        INSERT INTO search(rowid, body) VALUES (new.id, new.body); END""",
    """CREATE TRIGGER hidden AFTER UPDATE OF private ON docs WHEN new.private > old.private BEGIN
        INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body); END""",
    """CREATE TRIGGER gone AFTER DELETE ON docs WHEN NOT old.private BEGIN
        INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body); END""",
    "INSERT INTO docs(id, body) VALUES (1, 'secret'), (2, 'plain')",
    "UPDATE docs SET private = 1 WHERE id = 1",
]
FIND = "SELECT rowid FROM search('secret')"

with workspace() as w:
    w.write(*TABLES)
    assert w.rows(FIND) == []
    before = w.moment()
    w.write("DELETE FROM docs WHERE id = 1")
    w.restore_or_pass(before, only_deleted=True)
    got = w.rows(FIND)
    finish(got == [], f"expected the private row to stay out of search, got {got}")
