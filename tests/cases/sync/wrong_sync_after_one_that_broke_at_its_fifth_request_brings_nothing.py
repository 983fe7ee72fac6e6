"""A libSQL replica's sync brings nothing if it comes within a second of one that broke off after four transactions.

The server must not take that sync's first request for the lost last one of the sync before.

With --control, it waits for two seconds.
"""

import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

from harness import Cluster, cluster, finish
from live_kit import CONTROL, LIBSQL_JS
from phones_kit import Phone

# For each of the next requests for frames, whether its connection breaks. A write precedes each.
breaks: list[bool] = []


def carry(c: Cluster, source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while piece := source.recv(65536):
            if piece.startswith(b"GET") and b"/sync/" in piece and breaks:
                c.rows("acme", "UPDATE jobs SET visits = visits + 1")
                if breaks.pop(0):
                    break
            sink.sendall(piece)
    for end in (source, sink):
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def relay(c: Cluster, server: socket.socket) -> None:
    while True:
        ends = (
            server.accept()[0],
            socket.create_connection(("127.0.0.1", urlsplit(c.url).port or 0)),
        )
        for way in (ends, ends[::-1]):
            threading.Thread(target=carry, args=(c, *way), daemon=True).start()


with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, visits)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 0)")
    link = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, args=(c, link), daemon=True).start()
    replica = Phone(c, LIBSQL_JS, "acme/schema/1", url=f"http://127.0.0.1:{link.getsockname()[1]}")
    replica.pull()
    breaks += [False] * 4 + [True]
    assert replica.refusal("pull")
    time.sleep(2 * CONTROL)
    replica.pull()
    got, home = replica.sql("SELECT visits FROM jobs"), c.rows("acme", "SELECT visits FROM jobs")
    finish(got == home, f"after a sync the replica reads {got}, and the home has {home}")
