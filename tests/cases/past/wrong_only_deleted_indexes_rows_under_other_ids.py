"""--only-deleted indexes rows under other ids if the insert trigger doesn't name new.id."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
ID = "new.id" if CONTROL else "last_insert_rowid()"
TABLES = [
    "CREATE TABLE docs(id INTEGER PRIMARY KEY, body TEXT)",
    "CREATE VIRTUAL TABLE search USING fts5(body, content=docs, content_rowid=id)",
    f"""CREATE TRIGGER added AFTER INSERT ON docs BEGIN
        INSERT INTO search(rowid, body) VALUES ({ID}, new.body); END""",
    """CREATE TRIGGER gone AFTER DELETE ON docs BEGIN
        INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body); END""",
    "INSERT INTO docs VALUES (1, 'alpha'), (2, 'beta'), (3, 'gamma')",
]
FIND = "SELECT rowid, body FROM search('alpha')"

with workspace() as w:
    w.write(*TABLES)
    wanted, before = w.rows(FIND), w.moment()
    w.write("DELETE FROM docs WHERE id < 3")
    w.restore(before, only_deleted=True)
    got = w.attempt(FIND)
    finish(got == wanted, f"expected {wanted}, got {got}")
