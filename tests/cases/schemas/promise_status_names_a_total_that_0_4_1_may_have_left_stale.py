"""`schema status` names a total that a cascade may have left stale under 0.4.1, and the manual's query finds the database."""

import tempfile
from pathlib import Path

from harness import cluster, finish
from known_kit import unpack_release

READ = "SELECT notes, (SELECT count(*) FROM notes) FROM counts"
FIND = "SELECT DISTINCT _db FROM history.jobs WHERE _op = 'delete' AND _schema_version >= 2"

with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch, "cluster")
    unpack_release("cascaded/0.4.1", folder)
    with cluster("--retention", "1000y", "--lakes", 1, folder=folder) as c:
        said = {app: c.cli("schema", "status", app).stdout for app in ("total", "fts4")}
        assert "counts may be stale wherever a client of version 2" in said["total"], said
        assert "stale" not in said["fts4"], said
        assert ["total-stale"] in c.lake("total", FIND)
        assert c.rows("total-stale/schema/1", READ) == [[2, 1]]
        c.rows("total-stale/schema/1", "UPDATE counts SET notes = (SELECT count(*) FROM notes)")
        assert c.rows("total-stale/schema/1", READ) == [[1, 1]]
        c.manage("PUT", "apps/total/versions/3", {"sql": "", "retire_before": 2})
        last = c.cli("schema", "status", "total").stdout
finish("stale" not in last, f"once no version has the dropped table, status says: {last}")
