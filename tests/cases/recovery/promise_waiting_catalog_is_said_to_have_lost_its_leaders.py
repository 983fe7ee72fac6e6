"""While the catalog only waits to be vouched for, `status` says that its leaders stopped answering."""

# With --control, the lake nodes stay up, so nothing waits.

import json
import sys
import time

from harness import cluster, finish
from nodes import find, kill, start

with cluster() as c:
    c.create("acme")
    edges = find(c, "edge")
    kill(edges + ([] if "--control" in sys.argv else find(c, "lake-1", "lake-2")))
    start(c, edges)
    time.sleep(10)
    problems = json.loads(c.cli("status", "--json").stdout)["problems"]
    false = [p for p in problems if "stopped answering" in p["what"] or "bring back" in p["remedy"]]
    print("a create gets:", c.cli("db", "create", "bolt", "--region", c.region).stderr.strip())
    print("a write gets:", c.cli("sql", "acme", "CREATE TABLE t(x)").stderr.strip())
    finish(not false, f"all three members are up and one leads; status has: {false}")
