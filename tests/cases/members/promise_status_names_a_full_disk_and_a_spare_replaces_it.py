"""`status` doesn't say that an edge stands aside for its full disk, and no spare takes its place.

Once the disk has room again, the edge must get seats back. Mounting the small file system needs root.
"""

from harness import cluster, finish, until
from nodes import find, through
from stress_kit import fill_disk, small_disk

with cluster("--edges", 4, "--lakes", 1, "--replace-after", 5) as first:
    c, [edge] = through(first, find(first, "lake")[0]), find(first, "us-east-2")

    def is_named() -> bool:
        return "the disk of us-east-2 is full" in str(c.manage("GET", "status")["problems"])

    def has_seats() -> bool:
        groups = c.manage("GET", "status")["groups"]
        return any("us-east-2" in it["members"] for it in groups if it["region"])

    with small_disk(c, [edge], 300):
        c.create("shop")
        c.rows("shop", "CREATE TABLE t(n)")
        assert has_seats()
        filler = fill_disk(edge)
        was_named, was_replaced = until(is_named, 30), until(lambda: not has_seats(), 90)
        c.rows("shop", "INSERT INTO t VALUES (1)")
        filler.unlink()
        is_back = until(lambda: not is_named() and has_seats(), 90)
        finish(
            was_named and was_replaced and is_back,
            f"it was named: {was_named}; it was replaced: {was_replaced}; it came back: {is_back}",
        )
