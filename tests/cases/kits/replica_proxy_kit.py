"""A proxy for libSQL's replicas that sends all requests over one connection, and records them."""

from __future__ import annotations

import threading
from collections.abc import Callable
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from harness import Cluster


class SharingProxy:
    def __init__(self, c: Cluster) -> None:
        # It is called before each request for frames, and says whether to pass that on.
        self.before_frames: Callable[[], bool] = lambda: True
        self.replies_to_lose = 0
        # Each request's line, headers and body.
        self.requests: list[str] = []
        upstream, lock, proxy = HTTPConnection(urlsplit(c.url).netloc), threading.Lock(), self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def relay(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                proxy.requests.append(f"{self.requestline} {self.headers.items()} {body!r}")
                if "/sync/" in self.path and not proxy.before_frames():
                    self.close_connection = True
                    return
                with lock:
                    upstream.request(self.command, self.path, body or None, dict(self.headers))
                    reply = upstream.getresponse()
                    data = reply.read()
                if proxy.replies_to_lose:
                    proxy.replies_to_lose -= 1
                    self.close_connection = True
                    return
                self.send_response(reply.status)
                self.send_header("Content-Length", str(len(data)))
                self.end_headers()
                self.wfile.write(data)

            do_GET = do_POST = relay  # noqa: N815

            def log_message(self, *_: object) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}"
