"""An archived row's history is that of a stranger with its key, in the table that took the name."""

from harness import cluster, finish
from schemas_kit import Workspace

CREATE = "CREATE TABLE t(id INTEGER PRIMARY KEY, item)"
OWN = "INSERT INTO old VALUES (1, 'pump')"
STRANGER = "INSERT INTO t VALUES (1, 'valve')"
WRITES = {
    # The stranger has more changes than are listed.
    "busy": [OWN, STRANGER, *(f"UPDATE t SET item = {n}" for n in range(3))],
    "earlier": [STRANGER, OWN],
}

with cluster("--lakes", 1) as c:
    got = {}
    for name, writes in WRITES.items():
        w = Workspace(c, None, name)
        w.write(CREATE, "ALTER TABLE t RENAME TO old", CREATE, *writes)
        at = w.moment()
        w.write("DROP TABLE old")
        reply = c.manage("GET", f"history/{name}/row?at={at}&to=now&table=old&key=[1]&limit=2")
        got[name] = [it["values"] for it in reply["changes"]]
    finish(all(it == [[1, "pump"]] for it in got.values()), f"expected the pump, got {got}")
