"""A filter on `_cause` spares the lake some of the updates that no file holds. It must still get all that pass it."""

from harness import cluster, finish, now
from wide_kit import count_to, create_many, release, run_all

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, status TEXT)")
    names = create_many(c, "field", 10)
    run_all(c, ((it, count_to(5) + "REPLACE INTO jobs SELECT i, 'new' FROM n") for it in names))
    release(c, "field", 2, "ALTER TABLE jobs ADD COLUMN flag INTEGER NOT NULL DEFAULT 7")
    run_all(c, ((it, "UPDATE jobs SET status = 'done' WHERE id = 1") for it in names))
    at, counts = now(), []
    for test in "= 'write'", "= 'upgrade'", "IN ('write', 'upgrade')", "<> 'write'", "= 'none'":
        sql = "SELECT count(*), sum(flag) FROM history.jobs WHERE {} " + test
        told, untold = (c.lake("field", sql.format(it), at) for it in ("_cause", "_cause || ''"))
        assert told == untold, (test, told, untold)
        counts.append(told[0][0])
    finish(counts == [60, 50, 110, 50, 0], f"counted {counts}")
