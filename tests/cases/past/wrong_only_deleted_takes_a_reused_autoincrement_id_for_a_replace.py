"""A narrow restore gives old children to a newer row that took the last AUTOINCREMENT id."""

# C5. One transaction deletes the last row and inserts another, which gets its id.

from harness import cluster, finish
from schemas_kit import Workspace

TABLES = [
    "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, note)",
    "CREATE TABLE parts(id INTEGER PRIMARY KEY, job REFERENCES jobs, name)",
]
FRESH = "INSERT INTO jobs(note) VALUES ('paint wall')"
WRITES = {
    "reset": ["DELETE FROM sqlite_sequence", FRESH],
    "lowered": ["UPDATE sqlite_sequence SET seq = 1", FRESH],
    "given": ["INSERT INTO jobs SELECT max(id) + 1, 'paint wall' FROM jobs"],
}

with cluster("--lakes", 1) as c:
    got = {}
    for name, writes in WRITES.items():
        w = Workspace(c, None, name)
        w.write(*TABLES, "INSERT INTO jobs(note) VALUES ('lock up'), ('fix pump')")
        w.write("INSERT INTO parts VALUES (1, 1, 'key'), (2, 2, 'pump valve')")
        before = w.moment()
        w.together("DELETE FROM parts", "DELETE FROM jobs WHERE id = 2", *writes)
        left_out = {
            it["table"]: it.get("left_out") for it in w.restore(before, only_deleted=True)["tables"]
        }
        got[name] = (w.rows("SELECT name FROM parts"), left_out.get("parts"))
    expected = ([["key"]], 1)
    finish(all(it == expected for it in got.values()), f"expected {expected} each time, got {got}")
