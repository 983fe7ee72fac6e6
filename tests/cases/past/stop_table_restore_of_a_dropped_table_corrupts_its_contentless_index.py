"""`--table` brings a dropped table back with its 'delete' triggers, and its rows then take no update."""

# C5. The check looks only at today's triggers. The control doesn't drop the table, and is refused.

import sys

from harness import Failure, cluster, finish, now

CONTROL = "--control" in sys.argv

with cluster() as c:
    c.create("acme")
    add = "INSERT INTO idx(rowid, body) VALUES (new.id, new.body);"
    take = "INSERT INTO idx(idx, rowid, body) VALUES ('delete', old.id, old.body);"
    for sql in [
        "CREATE TABLE docs(id INTEGER PRIMARY KEY, body)",
        "CREATE VIRTUAL TABLE idx USING fts5(body, content='')",
        f"CREATE TRIGGER ai AFTER INSERT ON docs BEGIN {add} END",
        f"CREATE TRIGGER ad AFTER DELETE ON docs BEGIN {take} END",
        f"CREATE TRIGGER au AFTER UPDATE ON docs BEGIN {take} {add} END",
        "INSERT INTO docs VALUES (1, 'aa bb'), (2, 'cc dd')",
    ]:
        c.rows("acme", sql)
    then = now()
    c.rows("acme", "DELETE FROM docs")
    if not CONTROL:
        c.rows("acme", "DROP TABLE docs")
    done = c.cli("db", "restore", "acme", then, "--table", "docs")
    try:
        if done.returncode == 0:
            c.rows("acme", "UPDATE docs SET body = 'zz'")
    except Failure as failure:
        finish(False, f"the restore exited with 0, and an update now gets {failure}")
    finish(True, f"the restore exited with {done.returncode}")
