"""An edge that a short burst overloads takes itself for a slow one, and its peers then collapse.

Promise R19 and L9: an edge goes on leading "if it is late because it is busy with its own work", or
if all edges are equally slow (operations.md). Here each edge has half a core, and the region is
offered 78% of what it can serve. For 3 s one edge's databases get twice their traffic, which is a
backlog of a few seconds. But that edge hands over all its groups and fails /ready for 30 s or more.
It idles while the other two fall ever further behind, long after the burst has ended.

Cause: `Fitness::review_links` (replication/src/fitness.rs) excuses lateness only after `note_busy`,
which `run_burst` (edge/src/shell/server.rs) calls only if one thread has used 85% of a core's time. A
full thread that shares its core never does. `stand_aside` then gives up every group, and doesn't ask
whether the peers have room.

With --control there is no burst.
"""

import asyncio
import resource
import sys
import time

from harness import SKIPPED, cluster, finish
from nodes import find
from overload_kit import IS_CONTROL, create_many, fetch, outcome
from overload_traffic_kit import Traffic, half_a_core_each
from stress_kit import SCHEMA

SHARE, SECONDS, JUDGED_SECONDS = 0.78, 32, 8

files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if files < 16_384:
    sys.exit(SKIPPED)
resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))

with cluster("--lakes", 1, "--edge-threads", 1) as c:
    c.publish("field", 1, SCHEMA)
    dbs, edges = create_many(c, "field", 300), find(c, "edge")
    time.sleep(2)
    traffic = Traffic(c, dbs)
    led_by = [[db for db in dbs if traffic.leaders[db] == edge["name"]] for edge in edges]
    evenly = [db for one_of_each in zip(*led_by, strict=False) for db in one_of_each]

    def stands_aside(edge: dict) -> bool:
        is_unready = outcome(lambda: fetch(edge["url"], "GET", "/ready", 5)).startswith("503")
        return is_unready or edge["name"] not in traffic.leaders.values()

    async def play() -> tuple[float, list[str]]:
        await traffic.offer(evenly, 300, 1)
        most = 0.0
        for _ in range(2):  # Each try is too short for an edge to count as slow.
            most = max(most, await traffic.most_a_second(evenly[:60], 1))
            await asyncio.sleep(4)
        rate, end = SHARE * most, time.monotonic() + SECONDS
        steady = asyncio.create_task(traffic.offer(evenly, rate, SECONDS))
        await asyncio.sleep(3)
        burst = asyncio.create_task(traffic.offer(led_by[0], rate / 3, 0 if IS_CONTROL else 3))
        await asyncio.sleep(end - JUDGED_SECONDS - time.monotonic())
        aside = await asyncio.gather(*(asyncio.to_thread(stands_aside, it) for it in edges))
        await asyncio.gather(steady, burst)
        return end - JUDGED_SECONDS, [
            edge["name"] for edge, it in zip(edges, aside, strict=False) if it
        ]

    with half_a_core_each(edges):
        since, aside = asyncio.run(play())

    at_homes = sorted(n for db in dbs for [n] in c.rows(db, "SELECT n FROM marks"))
    in_lake = [n for [n] in c.lake("field", "SELECT n FROM marks ORDER BY n")]
    for rows in at_homes, in_lake:
        assert traffic.acknowledged <= set(rows) and len(rows) == len(set(rows)), "a lost write"

    judged = [it for it in traffic.sent if it.at >= since]
    failed = sum(not it.is_ok for it in judged)
    late = sum(it.is_ok and it.took > 1 for it in judged)
    finish(
        not aside or failed + late < len(judged) / 10,
        f"of {len(judged)} requests sent 18 s or more after the burst's time, {failed} failed and "
        f"{late} more took over a second. Edges that stood aside: {aside}. All "
        f"{len(traffic.acknowledged)} acknowledged writes are at their homes and in the lake",
    )
