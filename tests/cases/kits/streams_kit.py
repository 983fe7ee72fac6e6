"""Listeners that apply every event as docs/live.md says."""

from __future__ import annotations

import json
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse
from typing import Any
from urllib.parse import urlsplit

from harness import Cluster, Failure, Json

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
