"""`status` says that all is well while every read of one edge's disk fails.

The edge is idle, as it is once it has handed over its groups.
"""

from failing_reads_kit import cluster_with_faulty_disks, failing_reads
from harness import finish, until
from nodes import find

with cluster_with_faulty_disks() as c:
    edge = find(c, "edge")[1]

    def is_named() -> bool:
        problems = str(c.manage("GET", "status")["problems"])
        return f"the disk of {edge['name']} keeps failing to read" in problems

    with failing_reads([edge]):
        was_named = until(is_named, 60)
    has_passed = until(lambda: not is_named(), 60)
    finish(was_named and has_passed, f"it was named: {was_named}; that ended: {has_passed}")
