"""After a burst that has filled its queues, a busy region answers late for about half a minute.

Each edge has half a core, and the region is offered 85% of what it can serve. For 8 s it gets six times
that. No edge stands aside, and the region goes on serving all that it can.

Cause: these reads run on workers, where no deadline covered them. An edge ran 256 at once, however few
cores it had, and that backlog drained only by the 15% to spare.

With --control, there is no burst.
"""

import asyncio
import resource
import statistics
import sys
import time

import overload_traffic_kit
from harness import SKIPPED, cluster, finish
from nodes import find
from overload_kit import IS_CONTROL, create_many
from overload_traffic_kit import Traffic, half_a_core_each
from stress_kit import SCHEMA, count_to

BURST_SECONDS, GRACE_SECONDS, JUDGED_SECONDS = 8, 5, 2

files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if files < 16_384:
    sys.exit(SKIPPED)
resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
# So that one client can offer far more than the region serves.
overload_traffic_kit.READ = count_to(20_000) + "SELECT sum(i) FROM n"

with cluster("--lakes", 1, "--edge-threads", 1) as c:
    c.publish("field", 1, SCHEMA)
    dbs = create_many(c, "field", 300)
    time.sleep(2)
    traffic = Traffic(c, dbs)

    async def play() -> float:
        await traffic.offer(dbs, 100, 3)
        most = await traffic.most_a_second(dbs[:60], 2)
        since = time.monotonic() + BURST_SECONDS + GRACE_SECONDS
        await asyncio.gather(
            traffic.offer(dbs, 0.85 * most, BURST_SECONDS + GRACE_SECONDS + JUDGED_SECONDS),
            traffic.offer(dbs, 5 * 0.85 * most, 0 if IS_CONTROL else BURST_SECONDS),
        )
        return since

    with half_a_core_each(find(c, "edge")):
        since = asyncio.run(play())

median = statistics.median(it.took for it in traffic.sent if it.at >= since)
finish(median < 1, f"{GRACE_SECONDS} s after the burst, half of the requests took {median:.1f} s")
