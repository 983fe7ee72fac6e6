"""After two 502s in a row, Python's next `with connection:` commits the first half of the block that failed."""

# T1, T2; apps.md: "No part of such a transaction is committed", "The other clients close the transaction, or keep naming it".
# The block's second statement and its ROLLBACK both fail at a proxy. The client keeps its baton and sends no BEGIN for the next
# block, which hrana/src/standing.rs:request takes for more of the same transaction. The server never saw the two requests, so it
# may be that only the manual can help: drop a connection whose rollback failed. The control lets the ROLLBACK through.

import multiprocessing
import subprocess
import sys
from contextlib import suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from clients_kit import allow_pythons_libsql
from connectors_kit import need
from harness import cluster, finish

CLIENTS = Path(__file__).parents[2] / "clients"
subprocess.run([CLIENTS / "install", "python"], check=True)
sys.path += map(str, CLIENTS.glob(".venv/lib/*/site-packages"))
libsql = need("libsql")
failures = multiprocessing.Value("i", 0)  # the client holds the GIL, so the proxy is a process


class Proxy(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        status, text = 502, b""
        if failures.value:
            failures.value -= 1
        else:
            edge = HTTPConnection(c.url.removeprefix("http://"))
            edge.request("POST", self.path, body, dict(self.headers))
            reply = edge.getresponse()
            status, text = reply.status, reply.read()
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    def log_message(self, *_: object) -> None:
        pass


with cluster("--lakes", 1) as c:
    c.create("bank")
    allow_pythons_libsql(c, "bank")
    c.rows("bank", "CREATE TABLE accounts AS SELECT 1 AS id, 50 AS balance UNION SELECT 2, 50")
    c.rows("bank", "CREATE TABLE visits(n)")
    proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    multiprocessing.get_context("fork").Process(target=proxy.serve_forever, daemon=True).start()
    db = libsql.connect(f"http://127.0.0.1:{proxy.server_port}/db/bank/")
    with suppress(ValueError), db:
        db.execute("UPDATE accounts SET balance = balance - 30 WHERE id = 1")
        failures.value = 1 if "--control" in sys.argv else 2
        db.execute("UPDATE accounts SET balance = balance + 30 WHERE id = 2")
    with suppress(ValueError), db:
        db.execute("INSERT INTO visits VALUES (1)")
    total = c.rows("bank", "SELECT sum(balance) FROM accounts")[0][0]
    finish(total == 100, f"the balances total {total}, and should total 100")
