"""After one COMMIT's reply is lost, SQLAlchemy's next session is told that it has committed and must not run again, though it never ran."""

# E2; apps.md: "the message of an OUTCOME_UNKNOWN says if it was [applied]", which is promised only to "a COMMIT or ROLLBACK".
# SQLAlchemy puts the connection back in its pool with no ROLLBACK, and the client keeps its baton. The home answers any statement
# under that baton with the earlier transaction's outcome. hrana/src/http.rs:refused guards against just this ("It may be no part of
# the forgotten transaction, so it isn't told that one's outcome"), but only for the serverless driver. The control loses no reply.

import multiprocessing
import sys
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from clients_kit import allow_pythons_libsql
from connectors_kit import need
from harness import CHECKOUT, cluster, finish

sys.path += map(str, CHECKOUT.glob("tests/clients/.venv/lib/*/site-packages"))
sqlalchemy, orm = need("sqlalchemy"), need("sqlalchemy.orm")
# The client holds the GIL, so the proxy is a process.
faults = multiprocessing.Value("i", 0 if "--control" in sys.argv else 1)


class Proxy(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        edge = HTTPConnection(c.url.removeprefix("http://"))
        edge.request("POST", self.path, body, dict(self.headers))
        reply = edge.getresponse()
        status, text = reply.status, reply.read()
        if faults.value and b"COMMIT" in body:
            faults.value -= 1
            return
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    def log_message(self, *_: object) -> None:
        pass


def order(name: str) -> str:
    """One session from the engine's pool. It gives "ok" or the error."""
    try:
        with orm.Session(engine) as session:
            session.execute(sqlalchemy.text("INSERT INTO orders VALUES (:name)"), {"name": name})
            session.commit()
    except (ValueError, sqlalchemy.exc.SQLAlchemyError) as error:
        return str(error)
    return "ok"


with cluster("--lakes", 1) as c:
    c.create("shop")
    allow_pythons_libsql(c, "shop")
    c.rows("shop", "CREATE TABLE orders(name)")
    proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    multiprocessing.get_context("fork").Process(target=proxy.serve_forever, daemon=True).start()
    engine = sqlalchemy.create_engine(f"sqlite+libsql://127.0.0.1:{proxy.server_port}/db/shop/")
    _, second = order("first"), order("second")
    rows = c.rows("shop", "SELECT name FROM orders")
    is_told_done = second == "ok" or ("has committed" in second and "was not run" not in second)
    finish(is_told_done == (["second"] in rows), f"the orders are {rows}; the second got: {second}")
