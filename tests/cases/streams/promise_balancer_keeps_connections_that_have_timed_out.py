"""The shipped balancer keeps a silent client's sockets after its own time limit has ended the connection.

The clients finish their handshakes and then fall silent, as a phone that loses its signal does. With the
configuration of 0.4.0, their sockets are freed after 10 s. Now they stay, and count against `maxconn`.

Promise: CL7, and `timeout http-request 10s` in deploy/haproxy.cfg.

Cause: the new `frontend clients` only passes on the inner frontend's close, and then waits for the client's
under `timeout tunnel 2h`, with no `timeout client-fin`. In the control, the clients close their sockets.
"""

import os
import sys
from pathlib import Path

from balancer_kit import balanced
from harness import finish, until

with balanced() as b:
    children = Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
    (pid,) = (it for it in children if "haproxy" in Path(f"/proc/{it}/comm").read_text())

    def files() -> int:
        return len(os.listdir(f"/proc/{pid}/fd"))

    before, clients = files(), [b.connect() for _ in range(100)]
    for client in clients:
        client.connect()
    for client in clients if "--control" in sys.argv else []:
        client.close()
    holds = until(lambda: files() < before + 20, 135)
    finish(holds, f"HAProxy kept {files() - before} more open files for 100 silent clients")
