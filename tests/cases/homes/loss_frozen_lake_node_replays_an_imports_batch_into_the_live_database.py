"""A lake node that was frozen during an import writes that import's batch again, into the live database, and deleted rows come back.

C4 and P2: an import is exact, and a write is applied once. A batch waits at lake-1 for room in the buffer, and lake-1 freezes. The
balancer moves the command to lake-2, the import ends, and the app deletes its rows. When lake-1 wakes, it sends the batch once more.
It takes a freeze that outlasts `edge.idempotency_key_seconds`, here 300, and that lake-1 doesn't see its client hang up.

The home must refuse a batch once the database is complete. Only the batch's key used to protect it.

With --control lake-1 wakes before the key has expired.
"""

import signal
import socket
import sqlite3
import threading
import time
from contextlib import closing, suppress

from harness import finish
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3}, lakes=2) as s:
    s.edit('buffer = "1.0 GiB"', 'buffer = "16 MiB"\nthreads = 1')
    s.edit("idempotency_key_seconds = 86400", "idempotency_key_seconds = 300")
    s.start()
    s.settle()
    s.door = "us-east-1"
    # A balancer. As for a frozen machine, the end of a connection never reaches the lake node.
    front, target, links = socket.create_server(("127.0.0.1", 0)), ["lake-1"], []

    def pipe(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    def balance() -> None:
        while True:
            client = front.accept()[0]
            node = socket.create_connection(("127.0.0.1", s.nodes[target[0]]["port"]))
            links.append((client, node))
            for ends in ((client, node), (node, client)):
                threading.Thread(target=pipe, args=ends, daemon=True).start()

    threading.Thread(target=balance, daemon=True).start()
    url = f"https://127.0.0.1:{front.getsockname()[1]}"
    file = s.folder / "acme.sqlite"
    with closing(sqlite3.connect(file)) as source:
        source.executescript(f"""{JOBS} WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
            INSERT INTO jobs SELECT i, randomblob(10000) FROM n""")
    s.kill("store", "lake-2")
    load = s.launch("db", "create", "acme", "--region", "us-east", "--from", file, "--url", url)
    time.sleep(10)  # A batch now waits for room in the buffer.
    assert load.poll() is None, load.communicate()
    s.send(signal.SIGSTOP, "lake-1")
    s.start()
    time.sleep(5)
    target[0] = "lake-2"
    for client, _ in list(links):
        client.shutdown(socket.SHUT_RDWR)
    said = load.communicate(timeout=120)[0]
    assert load.returncode == 0, said
    assert s.rows("acme", "SELECT count(*) FROM jobs") == [[3000]]
    for first in range(0, 3001, 100):
        s.rows("acme", f"DELETE FROM jobs WHERE id <= {first}")
    time.sleep(5 if CONTROL else 305)
    assert s.rows("acme", "SELECT count(*) FROM jobs") == [[0]]
    s.send(signal.SIGCONT, "lake-1")
    time.sleep(15)
    [[count]] = s.rows("acme", "SELECT count(*) FROM jobs")
    finish(count == 0, f"every job was deleted, and once the lake node has woken there are {count}")
