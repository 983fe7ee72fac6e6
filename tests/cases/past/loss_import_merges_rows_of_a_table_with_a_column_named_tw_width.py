"""An import silently merges each two rows of a WITHOUT ROWID table whose first column is `__tw_width`."""

# C4, C1. transfer/src/contents.rs:186 takes any result whose first column has that name for the halves of
# a wide row. Nothing reserves the name. Forks, restores and reseeds read rows with the same function.

import sqlite3
import sys
from contextlib import closing

from harness import cluster, finish

KEY = "k" if "--control" in sys.argv else "__tw_width"

with cluster() as c:
    file = c.folder / "app.sqlite"
    with closing(sqlite3.connect(file)) as app:
        app.executescript(f"""CREATE TABLE t({KEY} PRIMARY KEY, b) WITHOUT ROWID;
                              INSERT INTO t VALUES (2, 20), (3, 30);""")
    done = c.cli("db", "create", "acme", "--region", c.region, "--from", file)
    rows = done.stderr if done.returncode else c.rows("acme", "SELECT * FROM t")
    finish(bool(done.returncode) or rows == [[2, 20], [3, 30]], f"the import gave {rows}")
