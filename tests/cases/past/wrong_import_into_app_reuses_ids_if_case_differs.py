"""An import with --app loses the AUTOINCREMENT counter of a table whose name differs in case."""

# C4. Ids 2 and 3 have been given out and deleted, and must never be given again.

import sqlite3
import sys
from contextlib import closing

from harness import cluster, finish

APP = "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT);"
FILE = """
CREATE TABLE Jobs(id INTEGER PRIMARY KEY AUTOINCREMENT);
INSERT INTO Jobs VALUES (1), (2), (3);
DELETE FROM Jobs WHERE id > 1;
"""
IS_CONTROL = "--control" in sys.argv

with cluster() as c:
    file = c.folder / "old.sqlite"
    with closing(sqlite3.connect(file)) as made:
        made.executescript(FILE.lower() if IS_CONTROL else FILE)
    c.publish("field", 1, APP)
    done = c.cli("db", "create", "acme", "--region", c.region, "--app", "field", "--from", file)
    if done.returncode:
        finish("BAD_REQUEST" in done.stderr or "match" in done.stderr, done.stderr.strip())
    wanted, got = [[4]], c.rows("acme", "INSERT INTO jobs VALUES (NULL) RETURNING id")
    finish(got == wanted, f"expected {wanted} or a refusal, got {got}")
