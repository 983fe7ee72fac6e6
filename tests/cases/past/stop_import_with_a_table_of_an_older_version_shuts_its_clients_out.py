"""An import whose file still has a table that the app dropped succeeds, and old clients then read nothing."""

# C4, V1, E2. An own object can't take a name that any live version has. In the control the file's table has another.

import sqlite3
import sys
from contextlib import closing

from harness import Failure, cluster, finish

CONTROL = "--control" in sys.argv
VERSIONS = [
    "CREATE TABLE jobs(id INTEGER PRIMARY KEY); CREATE TABLE drafts(body);",
    "DROP TABLE drafts;",
]
FILE = f"""CREATE TABLE jobs(id INTEGER PRIMARY KEY); INSERT INTO jobs VALUES (1);
    CREATE TABLE {"mine" if CONTROL else "drafts"}(body);"""

with cluster() as c:
    for n, sql in enumerate(VERSIONS, 1):
        c.publish("field", n, sql)
    file = c.folder / "app.sqlite"
    with closing(sqlite3.connect(file)) as app:
        app.executescript(FILE)
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", file, "--app", "field")
    if done.returncode:
        finish(True, f"it was refused: {done.stderr.strip()[-150:]}")
    try:
        finish(
            c.rows("acme/schema/1", "SELECT id FROM jobs", patience=5) == [[1]], "version 1 reads"
        )
    except Failure as failure:
        finish(False, f"it was imported, and version 1 gets {failure}")
