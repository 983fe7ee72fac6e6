"""The errors that cursors hold are counted nowhere, so WebSockets with a few cursors fill an edge."""

# L1. The edge may refuse cursors or close sockets. With --control the same bytes are rows.

import sys
from contextlib import suppress

from harness import cluster
from nodes import leader
from stress_kit import EDGE_MIB, SMALL_EDGES, WebSocket, judge_memory, watching

TEXT = "printf('%.*c', 100000, 'x')"
SQL = f"SELECT {TEXT}" if "--control" in sys.argv else f"SELECT json_extract('[]', {TEXT})"
BATCH = {"steps": [{"stmt": {"sql": SQL}}] * 100}

with cluster(*SMALL_EDGES) as c:
    c.create("acme")
    edge = leader(c, "acme")
    sockets = [WebSocket(edge, "acme") for _ in range(50)]
    with watching(c, "edge", EDGE_MIB) as peaks:
        for used, client in enumerate(sockets, 1):
            with suppress(OSError):
                for stream in range(4):
                    client.request("open_stream", stream_id=stream)
                    client.request("open_cursor", stream_id=stream, cursor_id=stream, batch=BATCH)
                    client.receive()
                    client.receive()
            if peaks.is_over:
                break
    judge_memory(c, peaks, f"{used} WebSockets had opened 4 cursors each")
