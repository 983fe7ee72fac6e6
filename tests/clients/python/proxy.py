"""A proxy in front of the cluster under test, which fails the requests that a test picks."""

import http.client
import os
import threading
import urllib.parse
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


@dataclass
class Fault:
    """Hits the next `times` requests whose body has `text`. Status 0 breaks the connection."""

    text: str
    is_delivered: bool
    status: int = 0
    times: float = 1


@dataclass
class Proxy:
    faults: list[Fault] = field(default_factory=list)

    def __post_init__(self) -> None:
        proxy = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_POST(self) -> None:
                proxy.handle(self)

            def log_message(self, *_: object) -> None:
                pass

        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}"
        threading.Thread(target=self.server.serve_forever, args=[0.01], daemon=True).start()

    def handle(self, request: BaseHTTPRequestHandler) -> None:
        body = request.rfile.read(int(request.headers["Content-Length"]))
        fault = next((it for it in self.faults if it.times and it.text.encode() in body), None)
        if not fault or fault.is_delivered:
            address = urllib.parse.urlsplit(os.environ["TIDEWATER_URL"]).netloc
            edge = http.client.HTTPConnection(address)
            edge.request("POST", request.path, body, dict(request.headers))
            reply = edge.getresponse()
            status, answer = reply.status, reply.read()
            edge.close()
        if fault:
            fault.times -= 1
            status, answer = fault.status, b"upstream connect error"
        if not status:
            request.close_connection = True
            return
        request.send_response(status)
        request.send_header("Content-Length", str(len(answer)))
        request.end_headers()
        request.wfile.write(answer)
