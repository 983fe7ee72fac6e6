"""Behind the shipped balancer, listeners get every event while others take none (F5).

It is the case of the stalled listener without a measure of time. Where clients share a connection to
an edge, the readers hear nothing for two minutes.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException, HTTPResponse, HTTPSConnection

from balancer_kit import Balancer, balanced
from harness import finish


def listen(b: Balancer, connection: HTTPSConnection, db: str) -> HTTPResponse:
    connection.request("GET", f"/db/{db}/changes", headers=b.headers)
    events = connection.getresponse()
    assert events.status == 200
    return events


def hears(events: HTTPResponse) -> bool:
    with suppress(OSError, HTTPException):
        return any(b"afterwards" in line for line in events)
    return False


with balanced() as b, ThreadPoolExecutor(18) as pool:
    b.site.create("neighbour")
    readers = [pool.submit(hears, listen(b, b.connect(), "neighbour")) for _ in range(18)]
    phones = [listen(b, b.narrow(), "acme") for _ in range(3)]
    for _ in range(60):
        b.site.rows("acme", "INSERT INTO jobs(note) VALUES (hex(randomblob(50000)))")
    b.site.rows("neighbour", "INSERT INTO jobs(note) VALUES ('afterwards')")
    frozen = sum(not it.result() for it in readers)
    finish(not frozen, f"{frozen} of {len(readers)} listeners of another database were held up")
