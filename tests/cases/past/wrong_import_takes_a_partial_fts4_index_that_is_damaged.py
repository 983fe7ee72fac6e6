"""An import takes an FTS4 index that differs from its content table, and is damaged as well."""

import sqlite3
from contextlib import closing

from harness import cluster, finish

FILL = """CREATE TABLE notes(id INTEGER PRIMARY KEY, text); INSERT INTO notes VALUES (1, 'valve'), (2, 'pump'), (3, 'tap');
    CREATE VIRTUAL TABLE search USING fts4(text, content=notes, prefix=2);
    INSERT INTO search(docid, text) VALUES (1, 'valve'); INSERT INTO search(docid, text) VALUES (2, 'old pump');"""
CUT = "UPDATE search_segdir SET root = substr(root, 1, length(root) - 3) WHERE level"
DAMAGE = [
    f"{CUT} = 0",
    f"{CUT} > 0",
    "DELETE FROM search_segdir WHERE idx = 0",
    "UPDATE search_segdir SET root = NULL",
]

with cluster("--lakes", 1) as c:
    for n, damage in enumerate(["", *DAMAGE]):
        path = c.folder / f"{n}.sqlite"
        with closing(sqlite3.connect(path)) as file:
            file.executescript(FILL + damage)
        done = c.cli("db", "create", f"copy-{n}", "--region", c.region, "--from", path)
        if ("damaged" in done.stderr) != bool(damage):
            finish(False, f"after {damage!r}, the import said {done.stderr.strip()!r}")
    got = c.rows("copy-0", "SELECT docid FROM search WHERE search MATCH 'va* OR old OR tap'")
    finish(got == [[1], [2]], f"the sound index finds {got}")
