"""A libSQL replica downloads its whole database for a small change, while two others are fetching that change slowly.

Y3, and docs/live.md, "Downloads", which lists no such cause. On 0.4.0 it gets only the changed pages.
Cause: `Generations::next` in crates/sync/src/generations.rs takes two downloads that are still running after 1 s and
20 ms a frame for given up, and sends whoever asks for that frame next to a new generation.

With --control, only one is slow.
"""

import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

from harness import Cluster, cluster, finish
from live_kit import CONTROL, LIBSQL_JS
from phones_kit import Phone


class Replica:
    def __init__(self, c: Cluster, name: str) -> None:
        self.bytes_a_second, self.carried = 1e9, 0
        self.listener, self.port = socket.create_server(("127.0.0.1", 0)), urlsplit(c.url).port
        threading.Thread(target=self.accept, daemon=True).start()
        url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.phone = Phone(c, LIBSQL_JS, "acme/schema/1", name, url)
        self.phone.pull()
        self.carried = 0

    def accept(self) -> None:
        while True:
            near, far = (
                self.listener.accept()[0],
                socket.create_connection(("127.0.0.1", self.port)),
            )
            for ends in (near, far), (far, near):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while piece := source.recv(16384):
                target.sendall(piece)
                self.carried += len(piece)
                time.sleep(len(piece) / self.bytes_a_second)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE parts(id INTEGER PRIMARY KEY, photo)")
    c.create("acme", "field")
    c.rows(
        "acme",
        "WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 5000)"
        " INSERT INTO parts SELECT i, randomblob(3900) FROM n",
    )
    *slow, third = [Replica(c, f"r{it}") for it in range(2 if CONTROL else 3)]
    c.rows("acme", "UPDATE parts SET photo = randomblob(3900) WHERE id <= 100")
    c.lake("field", "SELECT 1")
    threads = [threading.Thread(target=it.phone.pull) for it in slow]
    for replica, thread in zip(slow, threads, strict=True):
        replica.bytes_a_second = 40_000
        thread.start()
    time.sleep(6)
    third.phone.pull()
    for thread in threads:
        thread.join()
    finish(
        third.carried < 2 * slow[0].carried,
        f"it took {third.carried >> 10} KiB, where a slow one took {slow[0].carried >> 10}",
    )
