"""An import with `--app` is refused, as a column of its index's view is called `oid`."""

# In the control the rowids equal the keys.

import sys

from harness import finish
from schemas_kit import workspace

REST = """CREATE TABLE notes(job, text, oid);
    CREATE VIEW texts AS SELECT notes.rowid AS r, oid, title, text FROM notes JOIN jobs ON jobs.id = notes.job;
    CREATE VIRTUAL TABLE search USING fts5(title, text, content=texts, content_rowid=r);"""
ID = 1 if "--control" in sys.argv else 10
FILE = f"""CREATE TABLE jobs(id INT PRIMARY KEY, title); {REST}
    INSERT INTO jobs VALUES ({ID}, 'pump'); INSERT INTO notes VALUES ({ID}, 'leaks', 7);
    INSERT INTO search(search) VALUES ('rebuild')"""

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY, title);" + REST) as w:
    if refusal := w.import_file("copy", FILE):
        finish(False, f"expected an import, got {refusal}")
    w.name = "copy"
    got = w.attempt("SELECT text FROM search('pump')")
    finish(got == [["leaks"]], f"expected the note, got {got}")
