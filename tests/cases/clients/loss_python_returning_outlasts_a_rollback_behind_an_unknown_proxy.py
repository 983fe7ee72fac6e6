"""Behind a proxy whose URL no node has, Python's write with RETURNING outlasts rollback() after a script's savepoint."""

import multiprocessing
import sys
from contextlib import suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from clients_kit import allow_pythons_libsql
from connectors_kit import need
from harness import CHECKOUT, cluster, finish

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
libsql = need("libsql")


class Proxy(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        edge = HTTPConnection(c.url.removeprefix("http://"))
        headers = dict(self.headers) | {"X-Forwarded-Prefix": "/tidewater"}
        edge.request("POST", self.path.removeprefix("/tidewater"), body, headers)
        reply = edge.getresponse()
        text = reply.read()
        self.send_response(reply.status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    def log_message(self, *_: object) -> None:
        pass


with cluster("--lakes", 1) as c:
    c.create("acme")
    allow_pythons_libsql(c, "acme")
    c.rows("acme", "CREATE TABLE t(a)")
    proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    # The client holds the GIL, so the proxy is a process.
    multiprocessing.get_context("fork").Process(target=proxy.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{proxy.server_port}/tidewater/db/acme/"
    db = libsql.connect(url)
    db.executescript("SAVEPOINT s; INSERT INTO t VALUES ('script');")
    with suppress(ValueError):
        db.execute("INSERT INTO t VALUES ('rolled back') RETURNING a").fetchall()
    with suppress(ValueError):
        db.rollback()
    db = libsql.connect(url)
    assert db.execute("INSERT INTO t VALUES ('kept') RETURNING a").fetchall() == [("kept",)]
    db.commit()
    rows = c.rows("acme", "SELECT a FROM t")
    finish(rows == [["kept"]], f"the table has {rows}")
