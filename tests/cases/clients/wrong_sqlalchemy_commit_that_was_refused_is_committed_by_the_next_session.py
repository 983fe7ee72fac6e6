"""A SQLAlchemy session whose COMMIT gets the balancer's UNAVAILABLE is committed by the next session, so running it again doubles it."""

# E1, P2: every error but OUTCOME_UNKNOWN means that nothing was applied. The proxy refuses one COMMIT with deploy/haproxy.cfg's 503.
# SQLAlchemy sends no ROLLBACK after a failed commit(), and pools the connection with its transaction open. The next session
# sends no BEGIN, joins that transaction, and commits both. The known issue needs two faults and a ROLLBACK that fails. This needs one,
# and no ROLLBACK is tried. The server never sees the COMMIT, so the cure may be the manual's set-up of SQLAlchemy, such as
# poolclass=NullPool. The control refuses nothing.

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
        if faults.value and b"COMMIT" in body:
            faults.value -= 1
            status, text = 503, b'{"code":"UNAVAILABLE","message":"no edge is ready: try again"}'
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
    assert any(order("boiler") == "ok" for _ in range(3))
    rows = c.rows("shop", "SELECT name FROM orders")
    finish(rows == [["boiler"]], f"one commit() succeeded, and the orders are {rows}")
