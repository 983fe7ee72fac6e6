"""Each query of a table of 400 rows decompresses up to 2 MiB of other tables' rows in each layer of each shard.

A table with under 4,096 new rows in a shard shares files with the others, for up to 17 days. Each such file is sorted by
database first, so every row group has every table. Here there are 64 shards with one layer each, and 40 other tables get
480,000 rows. With --control they get 16,000.
"""

import time

from harness import Cluster, cluster
from nodes import find
from wide_kit import CONTROL, ONE_THREAD, count_to, create_many, judge, run_all

DATABASES, TABLES = 400, 40
WORDS = " || ".join(["' word' || (abs(random()) % 300)"] * 25)


def cost_beside(c: Cluster, rows: int) -> float:
    fill = count_to(rows) + "REPLACE INTO t{} SELECT i, " + WORDS + " FROM n"
    statements = ["REPLACE INTO small VALUES (1, 'one')", *map(fill.format, range(TABLES))]
    run_all(c, ((name, "BEGIN", *statements, "COMMIT") for name in names))
    c.lake("field", "SELECT 1")
    time.sleep(35)  # fresh files wait for 30 s at most
    [lake], costs = find(c, "lake"), []
    for _ in range(7):
        before = time.clock_gettime(~lake["pid"] << 3 | 2)
        assert c.lake("field", "SELECT count(*), max(note) FROM small") == [[DATABASES, "one"]]
        costs.append(time.clock_gettime(~lake["pid"] << 3 | 2) - before)
    print(f"beside {rows * TABLES * DATABASES} other rows: {min(costs) * 1000:.0f} ms of CPU")
    return min(costs)


with cluster("--lakes", 1, "--set", "lake.shards = 64", *ONE_THREAD) as c:
    tables = ["small", *(f"t{n}" for n in range(TABLES))]
    c.publish(
        "field",
        1,
        "".join(f"CREATE TABLE {it}(id INTEGER PRIMARY KEY, note TEXT);" for it in tables),
    )
    names = create_many(c, "field", DATABASES)
    few, many = cost_beside(c, 1), cost_beside(c, 1 if CONTROL else 30)
    judge(3, "its CPU beside nearly empty tables", {"fuller ones": many / few})
