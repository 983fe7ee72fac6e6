"""After `--app`, searches fail as corrupt if the index's content is a view that gives the file's rowids."""

# C4. In the control the rowids equal the keys.

import sys

from harness import finish
from schemas_kit import workspace

REST = """CREATE VIEW texts AS SELECT rowid AS r, title FROM jobs;
    CREATE VIRTUAL TABLE search USING fts5(title, content=texts, content_rowid=r);"""
FILE = f"""CREATE TABLE jobs(id INT PRIMARY KEY, title); {REST}
    INSERT INTO jobs VALUES ({1 if "--control" in sys.argv else 10}, 'pump');
    INSERT INTO search(search) VALUES ('rebuild')"""

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY, title);" + REST) as w:
    if refusal := w.import_file("copy", FILE):
        finish(True, refusal)
    w.name = "copy"
    got = w.attempt("SELECT title FROM search('pump')")
    finish(got == [["pump"]], f"expected the pump, got {got}")
