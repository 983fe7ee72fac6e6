"""A dozen values of 3 MB make a whole query run one row at a time, so a join with a narrow table takes over ten times as long.

Promise: analysts' queries are answered in reasonable time (performance.md). Here `photos` has 36 MB
in all, far below `lake.query_memory`, and `jobs` has 600,000 small rows. The same join is timed over 10 photos, and then over 12.

Cause: the bound on a batch's bytes (analytics/src/tables/widths.rs) advised 1 row, which then held for every scan and operator of the query.

With --control the second query is over 10 photos too.
"""

import sys
import time

from harness import cluster, finish
from nodes import ask_lake
from stress_kit import count_to

QUERY = (
    "SELECT j.note, length(p.data) FROM jobs j LEFT JOIN photos p ON p._db = j._db AND p.job = j.id "
    "ORDER BY 1, 2 LIMIT 2 OFFSET 100000"
)

with cluster("--lakes", 1) as c:
    c.publish(
        "field",
        1,
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note TEXT); CREATE TABLE photos(id INTEGER PRIMARY KEY, job INTEGER, data TEXT)",
    )
    c.create("acme", "field")
    for _ in range(12):
        c.rows("acme", count_to(50_000) + "INSERT INTO jobs(note) SELECT 'n' || i FROM n")

    def seconds_after_adding(photos: int) -> float:
        for _ in range(photos):
            c.rows(
                "acme",
                "INSERT INTO photos(job, data) VALUES (1, printf('%.3000000c', 'x') || random())",
            )
        c.lake("field", "SELECT 1")
        times = []
        for _ in range(2):
            began = time.monotonic()
            reply = ask_lake(c, "field", QUERY)
            times.append(time.monotonic() - began)
            print(f"{times[-1]:.1f} s", reply["rows"] or reply)
        return min(times)

    before, after = (
        seconds_after_adding(10),
        seconds_after_adding(0 if "--control" in sys.argv else 2),
    )
    finish(
        after < 5 * before + 1,
        f"the join took {before:.1f} s over 10 photos, and then {after:.1f} s",
    )
