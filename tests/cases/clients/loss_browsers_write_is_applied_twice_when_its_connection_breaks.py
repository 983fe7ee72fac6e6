"""When a browser's connection to an edge breaks, one `execute` of `@libsql/client` is applied twice, and reports success.

P3, T1. docs/apps.md says that after a broken connection "the request was applied wholly or not at all", and docs/security.md lets pages
of any origin call /db/. But Chromium sends a POST again by itself if a reused connection ends before the reply's first byte. The listed
client sends no Idempotency-Key, so the server gives it one (crates/gateway/src/database/once.rs).
The link here has 20 ms of delay each way, and is cut once a second. With --control, it is not cut.
"""

import socket
import threading
import time
from contextlib import suppress

from harness import finish
from operator_kit import CONTROL, JOBS
from operators_kit import started
from writing_page_kit import doubled, writing_page

with started({"us-east": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme")
    link, ends = socket.create_server(("127.0.0.1", 0)), []

    def carry(source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                time.sleep(0.02)
                target.sendall(data)

    def serve() -> None:
        while True:
            pair = (
                link.accept()[0],
                socket.create_connection(("127.0.0.1", s.nodes["us-east-1"]["port"])),
            )
            ends.extend(pair)
            for way in pair, pair[::-1]:
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    with writing_page(s, link.getsockname()[1]) as told:
        for _ in range(8):
            time.sleep(1)
            for end in [] if CONTROL else list(ends):
                with suppress(OSError):
                    end.shutdown(socket.SHUT_RDWR)
    twice = doubled(s)
    finish(
        not twice and "ok" in told.values(),
        f"{len(twice)} of {len(told)} inserts are there twice. The page was told: { {told[it] for it in twice} }",
    )
