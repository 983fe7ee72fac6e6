"""Dashboard joins that run together take several times the CPU that they take in turn, and some take many times as long.

Here 16 clients each ask once, and the node's memory is scaled down with the data. With --control they ask two at a time.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, cluster
from wide_kit import CONTROL, ONE_THREAD, count_to, cpu_seconds, create_many, judge, run_all

DATABASES, ROWS, QUERIES = 1000, 500, 16
SCHEMA = """CREATE TABLE jobs(id TEXT PRIMARY KEY, status TEXT);
    CREATE TABLE visits(id INTEGER PRIMARY KEY, job TEXT);
    CREATE TABLE events(id INTEGER PRIMARY KEY, job TEXT, status TEXT)"""
FILL = (
    count_to(ROWS) + "INSERT OR IGNORE INTO jobs(rowid, id, status) "
    "SELECT i, hex(randomblob(18)), 's' || (i % 6) FROM n",
    "INSERT OR IGNORE INTO visits SELECT rowid, id FROM jobs WHERE rowid % 2",
    "INSERT OR IGNORE INTO events SELECT rowid, id, status FROM jobs",
)
JOIN = """SELECT j.status, e.status, count(*) FROM jobs j
    JOIN visits v ON v._db = j._db AND v.job = j.id
    JOIN events e ON e._db = j._db AND e.job = j.id GROUP BY 1, 2"""


def ask_all(c: Cluster, clients: int, times: list[float]) -> None:
    def ask(_: int) -> float:
        began = time.monotonic()
        assert sum(row[2] for row in c.lake("field", JOIN, snapshot)) == DATABASES * ROWS // 2
        return time.monotonic() - began

    with ThreadPoolExecutor(clients) as pool:
        times.extend(pool.map(ask, range(QUERIES)))


with cluster("--lakes", 1, "--set", 'lake.query_memory = "512 MiB"', *ONE_THREAD) as c:
    c.publish("field", 1, SCHEMA)
    run_all(c, ((name, *FILL) for name in create_many(c, "field", DATABASES)))
    c.lake("field", "SELECT 1")
    snapshot = c.manage("POST", "lake/compact", {})["snapshot"]
    c.lake("field", JOIN, snapshot)

    in_turn: list[float] = []
    together: list[float] = []
    cpu = (
        cpu_seconds(c, ask_all, 1, in_turn),
        cpu_seconds(c, ask_all, 2 if CONTROL else QUERIES, together),
    )
    print(f"in turn: {cpu[0]:.1f} s of CPU, and all done in {sum(in_turn):.1f} s")
    print(f"together: {cpu[1]:.1f} s of CPU, and the slowest took {max(together):.1f} s")
    ratios = {"the CPU": cpu[1] / cpu[0], "the slowest's time": max(together) / sum(in_turn)}
    judge(2, "what all of them take in turn", ratios)
