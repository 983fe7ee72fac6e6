"""Phones that download a database over slow links take an edge past its memory.

Promise L1: an edge needs its page cache, its budget and 1 GB, whatever clients do, and "replies that
their clients have not read yet" count against the budget (operations.md, Memory). Here 3,000 phones
make their first pull of one 4 MB workspace, and each reads some 16 KB a second.

With --control the phones pull eight at a time, and read at full speed.
"""

import resource
import socket
import sys
import time
from contextlib import suppress
from urllib.parse import urlsplit

from harness import SKIPPED, cluster
from overload_kit import IS_CONTROL, for_each, pull
from stress_kit import EDGE_MIB, SCHEMA, SMALL_EDGES, count_to, judge_memory, watching

PHONES = 3000
REQUEST = (
    b"POST /db/acme/schema/1/sync/pull HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 2\r\n\r\n{}"
)

files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if files < 2 * PHONES:
    sys.exit(SKIPPED)
resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))


def start_pull(port: int) -> socket.socket:
    phone = socket.socket()
    # As on a real network. The loopback's large packets would let the kernel hold the whole reply.
    phone.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    phone.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
    with suppress(OSError):
        phone.connect(("127.0.0.1", port))
        phone.sendall(REQUEST)
    phone.setblocking(False)
    return phone


with cluster("--lakes", 1, "--edge-threads", 2, *SMALL_EDGES) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", count_to(40) + "INSERT INTO docs SELECT i, hex(randomblob(50000)) FROM n")
    assert len(pull(c, "acme")) > 4_000_000
    phones: list[socket.socket] = []
    with watching(c, "edge", EDGE_MIB) as peaks:
        if IS_CONTROL:
            assert for_each(["acme"] * PHONES, lambda db: pull(c, db)) == {"ok": PHONES}
        for second in range(0 if IS_CONTROL else 13):
            if second < 10:
                phones += [start_pull(urlsplit(c.url).port) for _ in range(PHONES // 10)]
            time.sleep(1)
            for phone in phones:
                with suppress(OSError):
                    phone.recv(16_000)
    for phone in phones:
        phone.close()
    judge_memory(c, peaks, f"{PHONES} first pulls")
