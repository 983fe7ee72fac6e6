"""libSQL replicas that start one after another on slow links download a quiet database again and again.

Y3. On 0.4.0, each downloads it once. Here 16 replicas start 1.7 s apart, and each needs 27 s for 400 KB.
Cause: `Generations::next` in crates/sync/src/generations.rs takes two downloads that are still running after 1 s and
20 ms a frame for given up, and starts a generation. Only four were kept, so each replica found its own gone when it
had finished.

With --control, they all start at once.
"""

import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

from harness import cluster, finish, until
from live_kit import CONTROL, LIBSQL_JS
from phones_kit import Phone

BYTES_A_SECOND, REPLICAS = 16_000, 16
carried: list[int] = []
synced: list[Phone] = []


def carry(source: socket.socket, target: socket.socket) -> None:
    with suppress(OSError):
        while piece := source.recv(4096):
            target.sendall(piece)
            carried.append(len(piece))
            time.sleep(len(piece) / BYTES_A_SECOND)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def slow_links(listener: socket.socket, port: int) -> None:
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in (near, far), (far, near):
            threading.Thread(target=carry, args=ends, daemon=True).start()


def sync(replica: Phone) -> None:
    if not replica.refusal("pull") and replica.answer("SELECT count(*) FROM parts") == [[100]]:
        synced.append(replica)


with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE parts(id INTEGER PRIMARY KEY, photo)")
    c.create("acme", "field")
    c.rows(
        "acme",
        "WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 100)"
        " INSERT INTO parts SELECT i, randomblob(3900) FROM n",
    )
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=slow_links, args=(listener, urlsplit(c.url).port), daemon=True).start()
    url = f"http://127.0.0.1:{listener.getsockname()[1]}"
    replicas = [Phone(c, LIBSQL_JS, "acme/schema/1", f"r{it}", url) for it in range(REPLICAS)]
    for replica in replicas:
        threading.Thread(target=sync, args=(replica,), daemon=True).start()
        time.sleep(0 if CONTROL else 1.7)
    until(lambda: len(synced) == REPLICAS, 90)
    for replica in replicas:
        replica.process.kill()
    finish(
        len(synced) == REPLICAS,
        f"{len(synced)} of {REPLICAS} replicas synced, and the links carried {sum(carried) >> 20} MiB",
    )
