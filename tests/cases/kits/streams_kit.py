"""Listeners that apply every event as docs/live.md says, and a phone on a slow link."""

from __future__ import annotations

import json
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from harness import CHECKOUT, SKIPPED, Cluster, Failure, Json

CONTROL = "--control" in sys.argv
Event = tuple[str, str | None, Json]


def events(
    url: str, path: str, after: str | None = None, token: str | None = None, timeout: float = 30
) -> Iterator[Event]:
    """Each whole event's name, id and data, until the stream ends, breaks or is silent."""
    connection = HTTPConnection(urlsplit(url).netloc, timeout=timeout)
    headers = {"Last-Event-ID": after} if after else {}
    headers |= {"Authorization": f"Bearer {token}"} if token else {}
    try:
        connection.request("GET", path, headers=headers)
        response = connection.getresponse()
        if response.status != 200:
            raise Failure(response.status, json.loads(response.read()))
        fields: dict[str, str] = {}
        while (line := response.readline()).endswith(b"\n"):
            name, _, value = line[:-1].decode().partition(": ")
            if name:
                fields[name] = value
            else:
                if "data" in fields:
                    yield (
                        fields.get("event", "message"),
                        fields.get("id"),
                        json.loads(fields["data"]),
                    )
                fields = {}
    except (OSError, HTTPException):
        return
    finally:
        connection.close()


def ids(stream: HTTPResponse, seconds: float = 30) -> Iterator[str]:
    """Each id, even one that comes with no event, until the stream has none for so long."""
    deadline = time.monotonic() + seconds
    with suppress(TimeoutError):
        while time.monotonic() < deadline and (line := stream.readline()):
            if line.startswith(b"id: "):
                yield line[4:].decode().strip()
                deadline = time.monotonic() + seconds


class Mirror:
    """The rows of one database, as its events give them."""

    def __init__(self) -> None:
        self.tables: dict[str, dict[str, Json]] = {}

    def apply(self, event: Json) -> None:
        if event.get("deleted"):
            self.tables.clear()
        for change in event["changes"]:
            rows = self.tables.setdefault(change["table"], {})
            key = json.dumps(change["key"], sort_keys=True)
            if change["row"] is None:
                rows.pop(key, None)
            else:
                rows[key] = change["row"]

    def rows(self, table: str, *columns: str) -> list[list[Any]]:
        found = self.tables.get(table, {}).values()
        return sorted(([row.get(it) for it in columns] for row in found), key=repr)


def app_events(c: Cluster, app: str, after: object) -> list[Event]:
    """An app's stream up to the present. An error that ends it is raised."""
    found = list(events(c.url, f"/v1/apps/{app}/changes?until=now", str(after), c.token))
    if not found or not found[-1][2].get("last"):
        raise Failure(200, found[-1][2] if found else {"message": "the stream broke off"})
    return found


def database_events(c: Cluster, path: str, after: int) -> list[Json]:
    """A database's stream up to its last record. `path` is its name, perhaps with /schema/N."""
    last, found = last_lsn(c, path), []
    if last > after:
        for name, _, data in events(c.url, f"/db/{path}/changes?after={after}", token=c.token):
            if name == "error":
                raise Failure(200, data)
            found.append(data)
            if data["lsn"] >= last:
                return found
        raise Failure(0, {"message": "the stream broke off"})
    return found


def last_lsn(c: Cluster, path: str) -> int:
    connection = HTTPConnection(urlsplit(c.url).netloc, timeout=30)
    headers = {"Authorization": f"Bearer {c.token}"} if c.token else {}
    connection.request("POST", f"/db/{path}/v1/execute", '{"stmt":{"sql":"SELECT 1"}}', headers)
    response = connection.getresponse()
    body = json.loads(response.read())
    connection.close()
    if response.status != 200:
        raise Failure(response.status, body)
    return int(response.headers["Tidewater-Position"].split(".")[1])


Reply = tuple[int, bytes]
Carry = Callable[[str, bytes, Callable[[], Reply]], Reply | None]


class Link:
    """A proxy that changes no byte. `carry` gets each request's path and body, and a function that
    delivers it. It returns the reply, or None to break the connection."""

    def __init__(self, c: Cluster) -> None:
        self.carry: Carry | None = None
        link = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))

                def deliver() -> Reply:
                    connection = HTTPConnection(urlsplit(c.url).netloc, timeout=60)
                    connection.request("POST", self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    return response.status, response.read()

                if reply := link.carry(self.path, body, deliver) if link.carry else deliver():
                    self.send_response(reply[0])
                    self.send_header("Content-Length", str(len(reply[1])))
                    self.end_headers()
                    self.wfile.write(reply[1])

            def log_message(self, *_: object) -> None:
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{server.server_port}"


class BusyPhone:
    """@tursodatabase/sync. Its orders are SQL, "push", "pull", "begin pull" and "end pull"."""

    PROGRAM = """
    import { createInterface } from "node:readline";
    import { connect } from "@tursodatabase/sync";
    const db = await connect({ path: process.argv[1], url: process.argv[2] });
    const errorOf = (call) => call.then(() => "", String);
    let pulling;
    async function run(order) {
      if (order === "begin pull") return (pulling = errorOf(db.pull())), "";
      if (order === "end pull") return pulling;
      return errorOf(["push", "pull"].includes(order) ? db[order]() : db.exec(order));
    }
    for await (const line of createInterface(process.stdin)) {
      console.log(JSON.stringify(await run(JSON.parse(line))));
    }
    """

    def __init__(self, c: Cluster, url: str) -> None:
        clients = CHECKOUT / "tests/clients"
        if not (clients / "node_modules/@tursodatabase/sync").exists():
            print("run `tests/clients/install js`")
            sys.exit(SKIPPED)
        words: list[str | Path] = [
            "node",
            "--input-type=module",
            "-e",
            self.PROGRAM,
            c.folder.parent / "phone.db",
            url,
        ]
        self.process = subprocess.Popen(
            words, cwd=clients, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def run(self, *orders: str) -> str:
        """The first error, or nothing."""
        assert self.process.stdin and self.process.stdout
        for order in orders:
            print(json.dumps(order), file=self.process.stdin, flush=True)
            if error := json.loads(self.process.stdout.readline()):
                return str(error)
        return ""


LOGGED_JOBS = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE log(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO jobs VALUES (1, 'open'), (2, 'open');
CREATE TRIGGER logged AFTER UPDATE OF state ON jobs WHEN new.id = 1
BEGIN INSERT INTO log(state) VALUES (new.state); END;
"""


def phone_on_a_link(c: Cluster) -> tuple[BusyPhone, Link]:
    """It syncs `acme`, whose table `log` has each state that is written to job 1."""
    c.publish("field", 1, LOGGED_JOBS)
    c.create("acme", "field")
    link = Link(c)
    phone = BusyPhone(c, f"{link.url}/db/acme/schema/1/")
    assert not (
        error := phone.run("UPDATE jobs SET state = 'seen' WHERE id = 2", "push", "pull")
    ), error
    return phone, link


def logged_states(c: Cluster) -> list[str]:
    return [state for (state,) in c.rows("acme", "SELECT state FROM log ORDER BY id")]
