"""A query of clients' recent writes costs a pass over the whole table for each release that added a column with a default.

Each such release restates every live row, and a query for `_cause = 'write'` needs none of those updates. Both queries
here count 100 writes. With --control the columns have no default.
"""

from harness import Cluster, cluster, now
from wide_kit import (
    CONTROL,
    ONE_THREAD,
    count_to,
    cpu_seconds,
    create_many,
    judge,
    release,
    run_all,
)

DATABASES, ROWS, RELEASES, REPEATS = 500, 2000, 6, 5
FILL = count_to(ROWS) + "INSERT OR IGNORE INTO jobs SELECT i, 's' || (i % 6) FROM n"


def count_writes(c: Cluster, since: str, to: str) -> None:
    sql = f"SELECT count(status) FROM history.jobs WHERE _time > '{since}' AND _cause = 'write'"
    for _ in range(REPEATS):
        assert c.lake("field", sql, to) == [[100]]


def cost_of_a_period(c: Cluster, versions: range) -> float:
    since = now()
    for version in versions:
        default = "" if CONTROL else "NOT NULL DEFAULT 0"
        release(c, "field", version, f"ALTER TABLE jobs ADD COLUMN flag{version} INTEGER {default}")
        run_all(c, ((name, "SELECT 1 FROM jobs LIMIT 1") for name in names))
    run_all(
        c,
        (
            (name, "UPDATE jobs SET status = hex(randomblob(4)) WHERE id = 1")
            for name in names[:100]
        ),
    )
    to = now()
    c.lake("field", "SELECT 1")
    c.manage("POST", "lake/compact", {})
    count_writes(c, since, to)
    return cpu_seconds(c, count_writes, since, to) / REPEATS


with cluster("--lakes", 1, *ONE_THREAD) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, status TEXT)")
    names = create_many(c, "field", DATABASES)
    run_all(c, ((name, FILL) for name in names))
    c.lake("field", "SELECT 1")
    c.manage("POST", "lake/compact", {})
    without = cost_of_a_period(c, range(0))
    beside = cost_of_a_period(c, range(2, 2 + RELEASES))
    print(f"{without * 1000:.0f} ms of CPU with no release, {beside * 1000:.0f} ms with {RELEASES}")
    judge(3, "the CPU of a period with no release", {f"{RELEASES} releases": beside / without})
