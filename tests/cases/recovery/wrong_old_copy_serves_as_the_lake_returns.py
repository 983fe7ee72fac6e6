"""If the lake starts over 4 s after the edges, an old copy serves before the catalog is asked."""

# The lake nodes are down when a write is acknowledged, so the catalog has the group's mark. All edges
# restart, one region on old folders, and wait for the lake. The catalog is up and whole throughout.
# With --control, the lake nodes start before the edges.

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Rows, finish, until
from known_kit import IDS, JOBS, regions, rows_within
from nodes import back_up, complaints, find, kill, put_back, start, through

with regions(3) as cluster:
    c = through(cluster, find(cluster, "eu-west-1")[0])
    c.publish("field", 1, JOBS)
    names = [f"db-{n}" for n in range(6)]
    for name in names:
        c.manage("PUT", f"databases/{name}", {"region": "eu-west", "app": "field"})
    assert c.lake("field", IDS) == []
    members, lakes = find(c, "eu-west"), find(c, "lake-1", "lake-2")
    edges = find(c, "edge")
    back_up(members)
    kill(lakes)
    for name in names:
        assert c.rows(name, "INSERT INTO jobs(title) VALUES ('first') RETURNING id") == [[1]]
    time.sleep(12)

    kill(edges)
    put_back(members)
    if "--control" in sys.argv:
        start(c, lakes)
        time.sleep(4)
    start(c, edges)
    time.sleep(0 if "--control" in sys.argv else 10)
    assert until(lambda: "eu-west" in complaints(c), 30)

    def insert(name: str) -> Rows | None:
        return rows_within(c, name, "INSERT INTO jobs(title) VALUES ('second') RETURNING id", 15)

    with ThreadPoolExecutor(len(names)) as pool:
        replies = pool.map(insert, names)
        start(c, lakes)
        ids = list(replies)
    is_noticed = "lacks writes that it took" in complaints(c)
    finish(
        [[1]] not in ids,
        f"id 1 was taken, so expected refusals, got {ids}; noticed afterwards: {is_noticed}",
    )
