"""A node that takes over as committer counts on from the store's last snapshot id."""

# P5. If the store went back a moment as the committer died, the next ids had been given out already.
# Nothing tells that from a plain death, so the ids that follow must always be skipped.

from harness import Failure, finish, until
from known_kit import IDS, JOBS, query, regions
from nodes import find, kill, start, through

with regions(1, "--lakes", 2) as c:
    second = through(c, find(c, "lake-2")[0])

    def newest() -> int:
        return int((query(second, IDS) or {}).get("snapshot", 0))

    def is_skipped(snapshot: int) -> bool:
        try:
            second.lake("field", IDS, snapshot)
        except Failure as failure:
            return failure.code == "PAST_RETENTION"
        return False

    c.publish("field", 1, JOBS)
    kill(find(c, "lake-2"))
    c.create("acme", "field")
    c.lake("field", IDS)
    start(c, find(c, "lake-2"))
    assert until(newest, 60)
    second.lake("field", IDS)
    before = newest()
    kill(find(c, "lake-1"))
    c.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    assert until(lambda: (query(second, IDS) or {}).get("rows") == [[1]], 60)
    finish(
        before > 0 and is_skipped(before + 500),
        f"expected the ids after {before} to be skipped, and the newest is {newest()}",
    )
