"""A sound file can't be imported if its FTS5 index `notes` is over an indexed table `notes_content`."""

# C4. SQLite takes the table for a shadow table, so the import is refused. The control calls it `notes_text`.

import sqlite3
import sys
from contextlib import closing

from harness import Failure, cluster, finish

TABLE = "notes_text" if "--control" in sys.argv else "notes_content"

with cluster() as c:
    file = c.folder / "app.sqlite"
    with closing(sqlite3.connect(file)) as app:
        app.executescript(f"""
            CREATE TABLE {TABLE}(id INTEGER PRIMARY KEY, body TEXT);
            CREATE INDEX by_body ON {TABLE}(body);
            CREATE VIRTUAL TABLE notes USING fts5(body, content='{TABLE}', content_rowid='id');
            INSERT INTO {TABLE} VALUES (1, 'boiler');
            INSERT INTO notes(notes) VALUES ('rebuild');""")
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", file)
    if done.returncode:
        finish(False, done.stderr.strip())
    try:
        c.rows("acme", f"INSERT INTO {TABLE} VALUES (2, 'roof')")
    except Failure as failure:
        finish(False, f"it was imported, but a write gets {failure}")
    finish(True, "it was imported, and takes writes")
