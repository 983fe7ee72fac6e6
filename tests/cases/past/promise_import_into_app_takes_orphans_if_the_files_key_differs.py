"""`--app` takes rows that break the app's foreign key, if the file's own key of those columns holds."""

# C4. The file's parent has another collation. The control's file declares no key.

import sqlite3
import sys
from contextlib import closing

from harness import cluster, finish

CONTROL = "--control" in sys.argv
VERSIONS = [
    "CREATE TABLE users(name TEXT PRIMARY KEY); CREATE TABLE jobs(owner TEXT REFERENCES users);"
]
FILE = f"""CREATE TABLE users(name TEXT PRIMARY KEY COLLATE NOCASE); INSERT INTO users VALUES ('Ann');
    CREATE TABLE jobs(owner TEXT {"" if CONTROL else "REFERENCES users"}); INSERT INTO jobs VALUES ('ann');"""

with cluster() as c:
    for n, sql in enumerate(VERSIONS, 1):
        c.publish("field", n, sql)
    file = c.folder / "app.sqlite"
    with closing(sqlite3.connect(file)) as app:
        app.executescript(FILE)
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", file, "--app", "field")
    if done.returncode:
        finish(True, f"it was refused: {done.stderr.strip()[-150:]}")
    broken = c.rows("acme", "PRAGMA foreign_key_check")
    finish(not broken, f"it was imported, with the broken keys {broken}")
