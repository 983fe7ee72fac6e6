"""A new row gets an archived stranger's history, if its transaction also selected from the archive."""

import sys

from harness import cluster, finish
from schemas_kit import Workspace

CREATE = "CREATE TABLE t(id INTEGER PRIMARY KEY, item, state)"
FRESH = "INSERT INTO t VALUES (1, 'valve', 'new')"
WRITES = {
    "carried": ["INSERT INTO t SELECT * FROM old WHERE id = 3", FRESH],
    "checked": [
        """INSERT INTO t(item, state) SELECT 'valve', 'new'
           WHERE NOT EXISTS (SELECT 1 FROM old WHERE item = 'valve')"""
    ],
    "renumbered": ["INSERT INTO t(item, state) SELECT item, state FROM old WHERE state = 'open'"],
}

with cluster("--lakes", 1) as c:
    got = {}
    for name, writes in WRITES.items():
        w = Workspace(c, None, name)
        w.write(CREATE, "INSERT INTO t VALUES (1, 'pump', 'done'), (3, 'fan', 'open')")
        w.write("ALTER TABLE t RENAME TO old", CREATE)
        w.together(*([FRESH] if "--control" in sys.argv else writes))
        w.write("DROP TABLE old")
        changes = c.manage("GET", f"history/{name}/row?to=now&table=t&key=[1]")["changes"]
        got[name] = [(it["op"], it["values"]) for it in changes]
    finish(all(len(it) == 1 for it in got.values()), f"expected one insert each, got {got}")
