"""A lake node that gets a sliver of a core still answers, and must lose its shards and the commits all the same.

Promise P8: every write is in a snapshot within 30 s. The committer of three lake nodes shares one core with many busy
processes. With --another it is one of the other two, and with --control none is slowed.
"""

import sys
import time

from harness import cluster, finish
from limits_kit import IS_CONTROL, AppServer, Lag, confine, need_cores, rivals
from nodes import find
from overload_kit import create_many
from stress_kit import SCHEMA, count_to, metric

SECONDS, WRITES_A_SECOND, RIVALS = 100, 600, 120
WRITE = count_to(200) + "REPLACE INTO docs SELECT i, hex(randomblob(40)) FROM n"

core, *other_cores = need_cores(4)
with cluster("--edge-threads", 1, "--lakes", 3) as c:
    c.publish("field", 1, SCHEMA)
    dbs, quiet = create_many(c, "field", 200), create_many(c, "field", 24, "quiet")
    assert c.cli("status", "--wait", 30).returncode == 0
    lakes = sorted(
        find(c, "lake"), key=lambda it: metric(it, "tidewater_lake_commit_seconds_count")
    )
    sound, slow = lakes[0], lakes[1 if "--another" in sys.argv else 2]
    for node in find(c, "edge", "lake", "store"):
        confine(node["pid"], set(other_cores))
    lag = Lag(c, "field", quiet, sound)
    stream = {"name": "all", "dbs": dbs, "sql": WRITE, "rate": WRITES_A_SECOND}
    app = AppServer(c, [stream], SECONDS, retryFor=0)
    app.wait_until(10)
    confine(slow["pid"], {core})
    named: set[str] = set()
    with rivals(core, 0 if IS_CONTROL else RIVALS):
        while time.monotonic() < app.start + SECONDS and lag.worst < 40:
            time.sleep(2)
            named.update(lag.lake.manage("GET", "lake").get("slow_nodes", []))
    app.process.kill()
    lag.stop.set()
    assert lag.answers > 10, "the lake answered no queries"
    finish(
        lag.worst <= 30 and named <= {slow["name"]},
        f"expected each write in a snapshot within 30 s, got one that was lacking after {lag.worst:.0f} s. "
        f"{slow['name']} was slowed, and the lake named {sorted(named)}",
    )
