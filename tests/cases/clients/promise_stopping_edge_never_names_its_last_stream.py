"""A stopping edge leaves a busy HTTP/2 client without the GOAWAY that names its last stream, so a request that never ran has an unknown outcome."""

# The first GOAWAY names no stream, and comes with a PING (RFC 9113, 6.8). This client never answers that.

import signal
import socket
import struct
from urllib.parse import urlsplit

from harness import cluster, finish
from nodes import find, send_signal

SETTINGS, GOAWAY, ACK = 4, 7, 1


def frame(kind: int, flags: int, body: bytes = b"") -> bytes:
    return struct.pack("!I", len(body))[1:] + struct.pack("!BBI", kind, flags, 0) + body


with cluster("--lakes", 1) as c:
    edge = find(c, "edge")[0]
    url, last_ids = urlsplit(edge["url"]), []
    with socket.create_connection((url.hostname, url.port), 30) as wire, wire.makefile("rb") as got:
        wire.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0))
        while head := got.read(9):
            kind, flags, body = head[3], head[4], got.read(int.from_bytes(head[:3]))
            if kind == SETTINGS and not flags:
                wire.sendall(frame(SETTINGS, ACK))
                send_signal([edge], signal.SIGTERM)
            elif kind == GOAWAY:
                last_ids.append(int.from_bytes(body[:4]))
    finish(last_ids[-1:] == [0], f"expected a last GOAWAY that names stream 0, got {last_ids}")
