"""After `--app`, an AUTOINCREMENT id is given twice if only another table of the file had a counter."""

# C4. In the control the file has no counters at all.

import sqlite3
import sys
from contextlib import closing

from harness import cluster, finish

CONTROL = "--control" in sys.argv
VERSIONS = ["CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, title);"]
FILE = f"""CREATE TABLE jobs(id INTEGER PRIMARY KEY, title); INSERT INTO jobs VALUES (1, 'a'), (2, 'b');
    CREATE TABLE log(id INTEGER PRIMARY KEY {"" if CONTROL else "AUTOINCREMENT"});"""

with cluster() as c:
    for n, sql in enumerate(VERSIONS, 1):
        c.publish("field", n, sql)
    file = c.folder / "app.sqlite"
    with closing(sqlite3.connect(file)) as app:
        app.executescript(FILE)
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", file, "--app", "field")
    if done.returncode:
        finish(True, f"it was refused: {done.stderr.strip()[-150:]}")
    c.rows("acme", "DELETE FROM jobs WHERE id = 2")
    [[given]] = c.rows("acme", "INSERT INTO jobs(title) VALUES ('c') RETURNING id")
    finish(given == 3, f"after job 2 was deleted, a new job got the id {given}")
