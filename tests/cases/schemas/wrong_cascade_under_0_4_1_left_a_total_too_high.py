"""A total still counts the rows that a newer client's cascade deleted from a dropped table under 0.4.1."""

import tempfile
from pathlib import Path

from harness import Failure, cluster, finish
from known_kit import unpack_release

READ = "SELECT notes, (SELECT count(*) FROM notes) FROM counts"

with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch, "cluster")
    unpack_release("cascaded/0.4.1", folder)
    with cluster("--retention", "1000y", "--lakes", 1, folder=folder) as c:
        assert c.rows("total-sound/schema/1", READ) == [[2, 2]]
        try:
            [[kept, true]] = c.rows("total-stale/schema/1", READ)
        except Failure as failure:
            finish("0.4.1" in failure.message, f"it was refused with {failure}")
finish(kept == true, f"the total is {kept}, beside {true} rows")
