"""Erases databases, and looks for what is left of them in files and in replies."""

from __future__ import annotations

import io
import json
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from http.client import HTTPConnection, HTTPException
from urllib.parse import urlsplit

import nodes
from harness import Cluster, Failure, Json, until

CONTROL = "--control" in sys.argv
SECRET = "q7Zk2VwXe9LbT4nYc1HsG8dR"
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note TEXT);"


def quickly(seconds: int = 6) -> list[str]:
    return ["--set", f"lake.erase_seconds={seconds}"]


def erase(c: Cluster, db: str, **options: object) -> Json:
    return c.manage("POST", f"databases/{db}/erase", {"yes": True} | options)


def erasure(c: Cluster, db: str) -> Json:
    try:
        return dict(c.manage("GET", f"databases/{db}/erasures")["erasures"][0])
    except (Failure, IndexError) as failure:
        return {"complete": False, "waits_for": str(failure)}


def completes(c: Cluster, db: str, seconds: float = 60) -> bool:
    return until(lambda: erasure(c, db)["complete"], seconds)


def fetch(
    url: str,
    method: str,
    path: str,
    body: Json | bytes | None = None,
    token: str | None = None,
    headers: dict[str, str] | None = None,
    seconds: float = 60,
) -> tuple[int, bytes]:
    """The status, and as much of the body as comes before a silence."""
    connection, status, found = HTTPConnection(urlsplit(url).netloc, timeout=seconds), 0, b""
    sent = {"Content-Type": "application/json"} | (headers or {})
    sent |= {"Authorization": f"Bearer {token}"} if token else {}
    with suppress(OSError, HTTPException):
        connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body, sent)
        response = connection.getresponse()
        status = response.status
        while piece := response.read1(1 << 20):
            found += piece
    connection.close()
    return status, found


def parquet_values(data: bytes) -> Iterator[bytes]:
    """The decoded buffers of every Parquet file that lies anywhere in these bytes."""
    marks = [it.start() for it in re.finditer(b"PAR1", data)]
    if len(marks) < 2:
        return
    import pyarrow.parquet

    for start, end in zip(marks, marks[1:], strict=False):
        with suppress(pyarrow.ArrowException, OSError):
            table = pyarrow.parquet.ParquetFile(io.BytesIO(data[start : end + 4])).read(
                use_threads=False
            )
            for chunk in (chunk for column in table.columns for chunk in column.chunks):
                plain = getattr(chunk, "dictionary", chunk)
                yield from (it.to_pybytes() for it in plain.buffers() if it)


def traces(
    c: Cluster, pattern: str = SECRET, *words: str, decode: bool = False
) -> dict[str, set[str]]:
    """For each file of these nodes that matches, what it matches. `decode` needs pyarrow."""
    found = {}
    for node in nodes.find(c, *(words or ("edge", "lake", "store"))):
        for file in c.folder.joinpath(node["dir"]).rglob("*"):
            with suppress(OSError):
                data = file.read_bytes()
                if file.name.startswith("spares%2F"):  # An early spare has every bit inverted.
                    data = data.translate(bytes(range(255, -1, -1)))
                pieces = [data, *(parquet_values(data) if decode else [])]
                if hits := {
                    it.decode() for piece in pieces for it in re.findall(pattern.encode(), piece)
                }:
                    found[f"{node['name']}/{file.relative_to(node['dir'])}"] = hits
    return found
