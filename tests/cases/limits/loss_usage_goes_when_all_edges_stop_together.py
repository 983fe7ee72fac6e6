"""Edges that are stopped together give up the catalog before they have handed over their counts."""

import signal
import time

import nodes
from harness import cluster, finish, until

with cluster("--set", "edge.usage_seconds=3600") as c:
    c.publish("crm", 1, "CREATE TABLE t(v)")
    for n in range(12):
        c.create(f"db-{n}", "crm")
        c.rows(f"db-{n}", "INSERT INTO t VALUES (1)")
    edges = nodes.find(c, "edge")
    nodes.send_signal(edges, signal.SIGTERM)
    assert until(lambda: all(map(nodes.has_exited, edges)), 60), "an edge has not stopped"
    time.sleep(1)  # for `tidewater dev` to notice
    nodes.start(c, edges)
    [[counted]] = c.lake("crm", "SELECT sum(requests) FROM _usage")
    finish(counted == 12, f"expected 12 requests, got {counted}")
