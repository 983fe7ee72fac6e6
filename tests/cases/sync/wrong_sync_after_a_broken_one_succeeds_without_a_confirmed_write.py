"""Just after a sync broke off, a libSQL replica doesn't see its own confirmed write.

Y2 and Y3: a pull gives the local file the home's rows. Each write of a replica ends with such a pull.

Cause: `Generations::next` in crates/sync/src/generations.rs tells the first request at a new stop that nothing
follows, if it comes within a second. It takes that request for the end of the last sync. If that one was
lost on its way, this is a new sync, which then succeeds without the writes that were confirmed before it.

With --control, no connection breaks.
"""

import socket
import threading
from contextlib import suppress
from urllib.parse import urlsplit

from harness import cluster, finish
from live_kit import CONTROL, LIBSQL_JS
from phones_kit import Phone

# For each of the next requests for frames, whether its connection breaks.
breaks: list[bool] = []


def carry(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while piece := source.recv(65536):
            if piece.startswith(b"GET") and b"/sync/" in piece and breaks and breaks.pop(0):
                break
            sink.sendall(piece)
    for end in (source, sink):
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def relay(server: socket.socket, port: int) -> None:
    while True:
        ends = server.accept()[0], socket.create_connection(("127.0.0.1", port))
        for way in (ends, ends[::-1]):
            threading.Thread(target=carry, args=way, daemon=True).start()


with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, state)")
    c.create("acme", "field")
    link = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, args=(link, urlsplit(c.url).port), daemon=True).start()
    replica = Phone(c, LIBSQL_JS, "acme/schema/1", url=f"http://127.0.0.1:{link.getsockname()[1]}")
    replica.pull()
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'open')")
    breaks += [False, not CONTROL]
    replica.refusal("pull")
    replica.sql("UPDATE jobs SET state = 'done'")
    got, home = replica.sql("SELECT state FROM jobs"), c.rows("acme", "SELECT state FROM jobs")
    finish(got == home, f"after its write the replica reads {got}, and the home has {home}")
