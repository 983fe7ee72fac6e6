"""A lone join on `_db` costs several times as much for each row once the tables have outgrown the memory for queries.

It must hold only a few databases at a time. Here the memory is a quarter of the default. With --control it is 4 GiB.
"""

from harness import Cluster, cluster
from wide_kit import CONTROL, count_to, cpu_seconds, create_many, judge, run_all

ROWS = 2000
SCHEMA = """CREATE TABLE jobs(n INTEGER PRIMARY KEY, id TEXT, status TEXT);
    CREATE TABLE events(id INTEGER PRIMARY KEY, job TEXT)"""
FILL = (
    count_to(ROWS)
    + "INSERT OR IGNORE INTO jobs SELECT i, hex(randomblob(18)), 's' || (i % 6) FROM n",
    "INSERT OR IGNORE INTO events SELECT n, id FROM jobs",
)
JOIN = "SELECT j.status, count(*) FROM jobs j JOIN events e ON e._db = j._db AND e.job = j.id GROUP BY 1"


def join(c: Cluster, snapshot: int, rows: int) -> None:
    assert sum(row[1] for row in c.lake("field", JOIN, snapshot)) == rows


def cost_of_a_row(c: Cluster, more: int, databases: int) -> float:
    run_all(
        c, ((name, *FILL) for name in create_many(c, "field", more, f"of{databases}-")), clients=8
    )
    c.lake("field", "SELECT 1")
    snapshot, rows = c.manage("POST", "lake/compact", {})["snapshot"], databases * ROWS
    cost = min(cpu_seconds(c, join, snapshot, rows) for _ in range(2)) / rows * 1e6
    print(f"{rows} jobs: {cost:.2f} µs of CPU for each")
    return cost


memory = "4 GiB" if CONTROL else "512 MiB"
with cluster("--lakes", 1, "--edges", 1, "--set", f'lake.query_memory = "{memory}"') as c:
    c.publish("field", 1, SCHEMA)
    small, large = cost_of_a_row(c, 750, 750), cost_of_a_row(c, 3250, 4000)
    judge(2, "the CPU for each row of 1.5 million", {"8 million": large / small})
