"""An edge whose folder was moved to a disk of under 1 GiB calls that disk full for good, once it has been full.

docs/operations.md: freeing space mends a full disk. `Ballast::refill` in
crates/replication/src/shared_log/ballast.rs returns early, and leaves `is_drawn` set, if the file is still as
large as is wanted. That is so when it was made on a larger disk. `Core::measure_disk` then gives 0 bytes until
a restart, so the edge empties no packs, and no erasure completes.

With --control, the old ballast is left behind.
"""

import shutil
from pathlib import Path

import nodes
from erasure_kit import CONTROL, JOBS
from harness import cluster, finish, until
from stress_kit import fill_disk, small_disk

with cluster() as c:
    [edge] = nodes.find(c, "us-east-3")
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    nodes.kill([edge])
    if CONTROL:
        Path(edge["dir"], "ballast").unlink()

    def is_called_full() -> bool:
        return "us-east-3 has 0 B" in str(c.manage("GET", "status")["problems"])

    def write() -> None:
        c.cli("sql", "acme", "REPLACE INTO jobs VALUES (1, randomblob(200000))")

    with small_disk(c, [edge], 512):
        c.cli("status", "--wait", 5)
        filler = fill_disk(edge)
        for _ in range(20):
            write()
        assert until(is_called_full, 20)
        filler.unlink()
        has_room = until(
            lambda: c.cli("sql", "acme", "DELETE FROM jobs") and not is_called_full(), 25
        )
        free = shutil.disk_usage(edge["dir"]).free >> 20
        finish(
            has_room,
            f"the disk has {free} MiB free, and `status` says that it has 0 B: {not has_room}",
        )
