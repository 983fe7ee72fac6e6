"""The values of a column that a database dropped from its own table stay in the bucket for good."""

# H8, and lake.md: the values of retired columns "leave the store once the horizon has passed them". That
# must hold for an own table too, whose other values must stay. The control blanks the column before it
# drops it.

import contextlib
import os
import sys
import time
from pathlib import Path

from harness import cluster, finish, now, until
from nodes import find
from spares import read_plain

SECRET = os.urandom(2000)

with cluster("--retention", "10s", "--lakes", 1, "--set", "lake.grace_seconds = 1") as c:
    store = c.folder / find(c, "store")[0]["dir"]

    def is_stored() -> bool:
        for folder, _, names in os.walk(store):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    if SECRET[500:532] in read_plain(Path(folder, name)):
                        return True
        return False

    c.create("acme")
    c.rows("acme", "CREATE TABLE people(id INTEGER PRIMARY KEY, name TEXT, passport BLOB)")
    c.rows("acme", f"INSERT INTO people VALUES (1, 'Ann', x'{SECRET.hex()}')")
    assert until(is_stored, 60), "the value can't be seen in the bucket"
    if "--control" in sys.argv:
        c.rows("acme", "UPDATE people SET passport = NULL")
    c.rows("acme", "ALTER TABLE people DROP COLUMN passport")
    c.rows("acme", "ALTER TABLE people ADD COLUMN passport DEFAULT 'none'")
    c.rows("acme", "INSERT INTO people VALUES (2, 'Bo', 'new'), (3, NULL, NULL)")

    for _ in range(9):
        time.sleep(5)
        c.manage("POST", "lake/compact")
        # One look can miss a file that compaction is replacing.
        if not until(is_stored, 5):
            rows = c.rows(f"acme/at/{now()}", "SELECT * FROM people")
            kept = [[1, "Ann", "none"], [2, "Bo", "new"], [3, None, None]]
            finish(rows == kept, f"the value has left the bucket, and the lake has {rows}")
    finish(False, "after four times the retention, the dropped value is still in the bucket")
