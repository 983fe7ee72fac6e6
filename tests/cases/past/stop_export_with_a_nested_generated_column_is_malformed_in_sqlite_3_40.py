"""16 nested iif() on a retyped column, in a generated column, a check or an index, make a whole export unreadable before SQLite 3.46."""

# C3. SQLite 3.40 takes each schema as it was published. A later version takes the export too.

import sqlite3

from harness import cluster, finish
from schemas_kit import Workspace

BAND = "0"
for step in range(16):
    BAND = f"iif(cost > {step * 10}, {step + 1}, {BAND})"
TABLE = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT, hours TEXT{});"
SCHEMAS = {
    "generated": TABLE.format(f", band AS ({BAND})"),
    "checked": TABLE.format(f", CHECK ({BAND} >= 0)"),
    "indexed": TABLE.format("") + f"CREATE INDEX bands ON jobs({BAND})",
}
RETYPE = "ALTER TABLE jobs ALTER COLUMN {0} TO {0} INTEGER;"

with cluster("--lakes", 1) as c:
    for name, schema in SCHEMAS.items():
        sqlite3.connect(":memory:").executescript(schema)
        w = Workspace(c, schema, name)
        w.write("INSERT INTO jobs VALUES (1, '007', '08')")
        w.publish(RETYPE.format("cost") + RETYPE.format("hours"))
        w.write("INSERT INTO jobs VALUES (2, 40, 1)")
        got = w.exported("SELECT count(*) FROM jobs")
        if got != [[2]]:
            finish(False, f"expected 2 rows in the export of {name}, got {got}")
        assert w.exported("PRAGMA integrity_check") == [["ok"]]
        assert w.exported("SELECT cost, hours FROM jobs WHERE id = 1") == [[7, "08"]]
        assert w.exported("SELECT * FROM tidewater_as_written") == [["jobs", "cost", 1, "007"]]
    finish(True, "each export can be read")
