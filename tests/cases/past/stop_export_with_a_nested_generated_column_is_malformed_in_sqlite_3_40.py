"""A generated column of 16 nested iif() on a retyped column makes the whole export unreadable before SQLite 3.46."""

# C3. history/src/retyped/readers.rs:73 tries only views and triggers against the old parser's depth, not the rewritten
# generated columns, checks and indexes. SQLite 3.40 takes the schema as it was published. The control isn't retyped.

import sqlite3
import sys

from harness import SKIPPED, cluster, finish
from schemas_kit import Workspace

if sqlite3.sqlite_version_info >= (3, 46):
    sys.exit(SKIPPED)
BAND = "0"
for step in range(16):
    BAND = f"iif(cost > {step * 10}, {step + 1}, {BAND})"
SCHEMA = f"CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT, band AS ({BAND}));"
sqlite3.connect(":memory:").executescript(SCHEMA)

with cluster("--lakes", 1) as c:
    w = Workspace(c, SCHEMA)
    w.write("INSERT INTO jobs VALUES (1, '007')")
    if "--control" not in sys.argv:
        w.publish("ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER")
    w.write("INSERT INTO jobs VALUES (2, 40)")
    got = w.exported("SELECT count(*) FROM jobs")
    finish(got == [[2]], f"expected 2 rows in the export, got {got}")
