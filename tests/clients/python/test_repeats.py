"""Runs the table of what may be repeated against the package, with a server that only pretends."""

import json
import sqlite3
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
import tidewater

CASES = json.loads((Path(__file__).parents[1] / "repeats.json").read_text())["cases"]
SQL = {"read": "SELECT 1", "step": "DELETE FROM t", "write": "DELETE FROM t", "commit": "COMMIT"}
Answer = Callable[[BaseHTTPRequestHandler, bytes], None]


def send(request: BaseHTTPRequestHandler, status: int, body: str) -> None:
    """It ends the reply by closing, so that one which is cut short looks whole to HTTP."""
    request.send_response(status)
    request.end_headers()
    request.wfile.write(body.encode())


def succeed(request: BaseHTTPRequestHandler, body: bytes) -> None:
    asked = json.loads(body)
    steps = asked["requests"][0].get("batch", {}).get("steps", [])
    result = {"cols": [], "rows": [], "affected_row_count": 0, "last_insert_rowid": None}
    ran = {"step_results": [result] * len(steps), "step_errors": [None] * len(steps)}
    is_open = b"BEGIN" in body or (asked.get("baton") == "open" and b"COMMIT" not in body)
    results = [{"response": {"result": ran}}, {"response": {"is_autocommit": not is_open}}]
    send(request, 200, json.dumps({"baton": "open" if is_open else "idle", "results": results}))


class Server:
    def __init__(self) -> None:
        self.answer: Answer = succeed
        self.ended = threading.Event()
        server = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                server.answer(self, self.rfile.read(int(self.headers["Content-Length"])))

            def log_message(self, *_: object) -> None:
                pass

        self.http = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.http.serve_forever, args=[0.01], daemon=True).start()

    def connect(self, retry_for: float = 30) -> tidewater.Connection:
        url = f"http://127.0.0.1:{self.http.server_port}/db/a/"
        return tidewater.connect(url, autocommit=True, retry_for=retry_for)


@pytest.fixture
def server() -> Iterator[Server]:
    server = Server()
    yield server
    server.ended.set()
    server.http.shutdown()


@pytest.mark.parametrize(
    ("row", "kind"),
    [
        pytest.param(row, kind, id=f"a {kind} after {row['reply']}: {row[kind]}")
        for row in CASES
        for kind in SQL
        if row[kind]
    ],
)
def test_the_table(server: Server, row: dict[str, Any], kind: str) -> None:
    tries: list[tuple[str | None, bytes]] = []

    def answer(request: BaseHTTPRequestHandler, body: bytes) -> None:
        tries.append((request.headers["Idempotency-Key"], body))
        if len(tries) > 1:
            succeed(request, body)
        elif row.get("fault") == "stays silent":
            server.ended.wait()
        elif "status" in row:
            send(request, row["status"], row["body"])

    connection = server.connect()
    if kind in ("step", "commit"):
        connection.execute("BEGIN")
    server.answer = answer
    if row[kind] == "again":
        connection.execute(SQL[kind])
        assert tries[0] == tries[1] and bool(tries[0][0]) == (kind in ("write", "commit"))
        return
    with pytest.raises(sqlite3.DatabaseError) as raised:
        connection.execute(SQL[kind])
    assert [body for _, body in tries].count(tries[0][1]) == 1
    assert isinstance(raised.value, tidewater.OutcomeUnknownError) == (row[kind] == "unknown")
    if row[kind] == "refused":
        assert raised.value.sqlite_errorname == json.loads(row["body"])["code"]


def test_a_slow_try_is_still_answered_after_the_next_has_been_sent(server: Server) -> None:
    second_came, tries = threading.Event(), []

    def answer(request: BaseHTTPRequestHandler, body: bytes) -> None:
        tries.append(body)
        if len(tries) > 1:
            second_came.set()
            server.ended.wait()
        elif second_came.wait(60):
            succeed(request, body)

    server.answer = answer
    server.connect(retry_for=2).execute("DELETE FROM t")


def test_a_statement_is_given_up_once_its_transaction_has_lost_the_lock(server: Server) -> None:
    probes = []

    def answer(request: BaseHTTPRequestHandler, body: bytes) -> None:
        if b"DELETE" in body:
            server.ended.wait()
        else:
            probes.append(body)
            succeed(request, body)

    connection = server.connect()
    connection.execute("BEGIN")
    server.answer = answer
    with pytest.raises(sqlite3.OperationalError, match="no reply"):
        connection.execute("DELETE FROM t")
    assert len(probes) == 1


@pytest.mark.parametrize(
    "name", ["acme/../b", "acme%2F..%2Fb", "acme/%2e%2e/b", "..", "a#", "\ta", "Ä", ""]
)
def test_a_url_that_could_lead_to_another_database_is_refused(name: str) -> None:
    with pytest.raises(sqlite3.InterfaceError):
        tidewater.connect(f"http://127.0.0.1:7700/db/{name}/")
