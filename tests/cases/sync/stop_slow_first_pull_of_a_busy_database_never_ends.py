"""A phone on a slow link can never finish its first pull while its database is being written.

Here the file has 20 MB, the link carries 1 MB a second, and the writes change about 2,000 pages a second.
A larger file or a slower link needs fewer writes: it fails once pages change at about three times the
link's speed. Each try starts from nothing, and breaks off at the same place.

Promise: Y2, a pull gives the local file the home's rows. docs/live.md names no such limit.

Cause: a download pins nothing. crates/sync/src/keeper.rs, `Current::advance` keeps only one `former`
file, so after two folds of the log `Copies::read` in copies.rs says that the copy is gone.
"""

import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

from harness import Cluster, Failure, cluster, finish
from live_kit import CONTROL, TURSO_JS, Phone

BYTES_A_SECOND = 1_000_000


def carry(source: socket.socket, target: socket.socket) -> None:
    with suppress(OSError):
        while piece := source.recv(1 << 15):
            target.sendall(piece)
            time.sleep(len(piece) / BYTES_A_SECOND)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def slow_link(listener: socket.socket, port: int) -> None:
    while True:
        phone, _ = listener.accept()
        edge = socket.socket()
        edge.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        edge.connect(("127.0.0.1", port))
        for ends in (phone, edge), (edge, phone):
            threading.Thread(target=carry, args=ends, daemon=True).start()


def write(c: Cluster, stop: threading.Event) -> None:
    """Ten writes a second, each to 200 rows that lie on different pages."""
    start = time.monotonic()
    for turn in range(1000):
        if stop.wait(start + turn / 10 - time.monotonic()):
            return
        with suppress(Failure):
            c.rows("acme", f"UPDATE meters SET reading = reading + 1 WHERE id % 100 = {turn % 100}")


with cluster() as c:
    c.publish("field", 1, "CREATE TABLE meters(id INTEGER PRIMARY KEY, reading INT, notes TEXT);")
    c.create("acme", "field")
    c.rows(
        "acme",
        "WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 20000)"
        " INSERT INTO meters SELECT i, 0, hex(randomblob(450)) FROM n",
    )
    listener, stop = socket.create_server(("127.0.0.1", 0)), threading.Event()
    threading.Thread(target=slow_link, args=(listener, urlsplit(c.url).port), daemon=True).start()
    if not CONTROL:
        threading.Thread(target=write, args=(c, stop), daemon=True).start()

    phone = Phone(c, TURSO_JS, "acme/schema/1", url=f"http://127.0.0.1:{listener.getsockname()[1]}")
    for tries in range(1, 5):
        if not (refusal := phone.refusal("SELECT count(*) FROM meters")):
            break
    stop.set()
    finish(
        not refusal, f"try {tries} at the first download ended with: {refusal or 'the whole file'}"
    )
