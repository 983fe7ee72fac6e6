"""Lets phones reach a cluster of `operator_kit`, and updates that cluster."""

from __future__ import annotations

import itertools
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness import Cluster
from operator_kit import Site


def front(s: Site, *doors: str) -> Cluster:
    """A balancer on loopback that adds TLS and the token, and uses these nodes in turn."""
    turns = itertools.cycle(doors or [s.door])

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {"Authorization": f"Bearer {s.token}"}
            headers["Content-Type"] = self.headers.get("Content-Type", "application/json")
            connection = s.connect(next(turns), 60)
            connection.request(self.command, self.path, body, headers)
            reply = connection.getresponse()
            data = reply.read()
            connection.close()
            self.send_response(reply.status)
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        do_GET = do_PUT = do_POST

        def log_message(self, format: str, *args: object) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    (folder := s.folder / "front").mkdir()
    layout = {"url": f"http://127.0.0.1:{server.server_port}", "nodes": list(s.nodes.values())}
    (folder / "cluster.json").write_text(json.dumps(layout))
    return Cluster(folder)


def roll(s: Site, binary: Path) -> None:
    """Restarts the nodes with this binary: one at a time, or all at once from before cluster version 3."""
    names = s.named("lake") + s.named("edge") + s.named("store")
    can_roll = s.manage("GET", "cluster")["version"] >= 3
    s.binary = binary
    for turn in [[name] for name in names] if can_roll else [names]:
        s.stop(*turn)
        s.start(*turn)
        s.settle()
