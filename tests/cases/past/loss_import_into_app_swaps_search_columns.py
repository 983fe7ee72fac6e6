"""An import with --app swaps the values of a full-text table whose columns are in another order."""

# C4. An ordinary table's columns are matched by name. A refusal is right too.

import sqlite3
import sys
from contextlib import closing

from harness import cluster, finish

APP = "CREATE VIRTUAL TABLE notes USING fts5(title, body);"
FILE = """
CREATE VIRTUAL TABLE notes USING fts5(body, title);
INSERT INTO notes(title, body) VALUES ('Pump', 'It leaks');
"""
IS_CONTROL = "--control" in sys.argv

with cluster() as c:
    file = c.folder / "old.sqlite"
    with closing(sqlite3.connect(file)) as made:
        made.executescript(FILE.replace("body, title", "title, body") if IS_CONTROL else FILE)
    c.publish("field", 1, APP)
    done = c.cli("db", "create", "acme", "--region", c.region, "--app", "field", "--from", file)
    if done.returncode:
        finish("BAD_REQUEST" in done.stderr or "match" in done.stderr, done.stderr.strip())
    wanted, got = [["Pump", "It leaks"]], c.rows("acme", "SELECT title, body FROM notes")
    finish(got == wanted, f"expected {wanted} or a refusal, got {got}")
