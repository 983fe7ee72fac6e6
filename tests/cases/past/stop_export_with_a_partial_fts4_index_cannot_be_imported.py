"""An export can't be imported again if an FTS4 index holds only part of its content table."""

# C4 and E2. sql.md: "An index with a `content` table may rightly hold only some rows". The import takes
# SQLite's quick_check for the truth, and calls the sound
# file "damaged or cut short". In the control the index holds every row.

from harness import finish
from operator_kit import CONTROL, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.manage("PUT", "databases/acme", {"region": "us-east"})
    s.rows("acme", "CREATE TABLE notes(id INTEGER PRIMARY KEY, text)")
    s.rows("acme", "CREATE VIRTUAL TABLE search USING fts4(text, content=notes)")
    s.rows("acme", "INSERT INTO notes VALUES (1, 'public'), (2, 'private')")
    kept = "" if CONTROL else " WHERE id = 1"
    s.rows("acme", f"INSERT INTO search(docid, text) SELECT id, text FROM notes{kept}")
    file = s.folder / "acme.sqlite"
    s.must("db", "export", "acme", file)
    code, said = s.cli("db", "create", "copy", "--region", "us-east", "--from", file)
    finish(code == 0, f"expected the export to be imported, got {said.splitlines()[-1]!r}")
