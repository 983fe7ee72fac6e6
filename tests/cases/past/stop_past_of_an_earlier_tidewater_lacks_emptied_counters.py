"""The past lacks the sqlite_sequence that a database's own table left empty under 0.3.0."""

# In `own`, Tidewater 0.3.0 dropped the last table that had a counter.

import tempfile
from pathlib import Path

from harness import Failure, finish
from known_kit import regions, unpack_release

READ = "SELECT count(*) FROM sqlite_sequence"

with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch, "cluster")
    unpack_release("counters/0.3.0", folder)
    with regions(1, "--retention", "1000y", folder=folder) as c:
        assert c.rows("own", READ) == [[0]]
        try:
            got = c.rows("own/at/r5", READ)
        except Failure as failure:
            finish(False, f"expected an empty table, got {failure}")
        finish(got == [[0]], f"expected an empty table, got {got}")
