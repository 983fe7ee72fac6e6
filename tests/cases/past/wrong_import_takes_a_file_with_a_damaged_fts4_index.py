"""An import of a file whose FTS4 index is really damaged succeeds, and the new database's searches fail as corrupt."""

# C4, E2; support.md: a damaged file is refused. cli/src/history/source.rs:138 excuses SQLite's verdict for every FTS4 table
# with a `content` option, whether its index is partial or its segments are cut short. The control's file is sound.

import sqlite3
import sys

from edge_kit import attempt
from harness import cluster, finish

with cluster("--lakes", 1) as c:
    path = c.folder / "source.sqlite"
    file = sqlite3.connect(path)
    file.executescript(
        """CREATE TABLE notes(id INTEGER PRIMARY KEY, text); INSERT INTO notes VALUES (1, 'valve'), (2, 'pump');
        CREATE VIRTUAL TABLE search USING fts4(text, content=notes); INSERT INTO search(search) VALUES ('rebuild');"""
    )
    if "--control" not in sys.argv:
        file.executescript("UPDATE search_segdir SET root = substr(root, 1, length(root) - 3)")
    file.close()
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", path)
    if done.returncode:
        finish("damaged" in done.stderr, f"refused: {done.stderr.strip()}")
    got = attempt(c, "acme", "SELECT docid FROM search WHERE search MATCH 'valve'")
    finish(got == [[1]], f"the import succeeded, and a search gives {got}")
