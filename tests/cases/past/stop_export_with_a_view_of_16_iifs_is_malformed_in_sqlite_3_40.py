"""A view of 16 nested iif() on a retyped column makes a whole export unreadable before SQLite 3.46."""

# C3. SQLite 3.40 takes the view as it was published. The control has 15.

import sqlite3
import sys

from harness import SKIPPED, finish
from schemas_kit import workspace

if sqlite3.sqlite_version_info >= (3, 46):
    sys.exit(SKIPPED)
BAND = "0"
for n in range(15 if "--control" in sys.argv else 16):
    BAND = f"iif(code='c{n}',json_extract(data,'$.k'),{BAND})"
FIRST, VIEW = "CREATE TABLE jobs(code, data);", f"CREATE VIEW v AS SELECT {BAND} FROM jobs"
sqlite3.connect(":memory:").executescript(FIRST + VIEW)

with workspace(FIRST) as w:
    w.write("INSERT INTO jobs VALUES (5, '{}')")
    w.publish("ALTER TABLE jobs ALTER COLUMN code TO code TEXT COLLATE NOCASE;" + VIEW)
    w.upgrade()
    got = w.exported("SELECT count(*) FROM jobs")
    finish(got == [[1]], f"expected 1 row in the export, got {got}")
