"""`--app` renumbers rows whose key is INT in the file and INTEGER in the app, so searches find other rows."""

# C4. The control's rowids equal its keys.

import sqlite3
import sys
from contextlib import closing

from harness import cluster, finish

CONTROL = "--control" in sys.argv
VERSIONS = [
    """CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);
    CREATE VIRTUAL TABLE search USING fts5(title, content=jobs);"""
]
FILE = f"""CREATE TABLE jobs(id INT PRIMARY KEY, title TEXT);
    CREATE VIRTUAL TABLE search USING fts5(title, content=jobs);
    INSERT INTO jobs VALUES ({1 if CONTROL else 2}, 'boiler'), ({2 if CONTROL else 1}, 'roof');
    INSERT INTO search(search) VALUES ('rebuild');"""

with cluster() as c:
    for n, sql in enumerate(VERSIONS, 1):
        c.publish("field", n, sql)
    file = c.folder / "app.sqlite"
    with closing(sqlite3.connect(file)) as app:
        app.executescript(FILE)
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", file, "--app", "field")
    if done.returncode:
        finish(True, f"it was refused: {done.stderr.strip()[-150:]}")
    found = c.rows("acme", "SELECT title FROM search('boiler')")
    finish(found == [["boiler"]], f"a search for boiler finds {found}")
