"""A real cluster with TLS behind HAProxy, with deploy/haproxy.cfg exactly as it is shipped."""

from __future__ import annotations

import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.client import HTTPException, HTTPSConnection

from harness import CHECKOUT, SKIPPED, Harm, until
from operator_kit import JOBS, Site, free_ports, site

SHIPPED = CHECKOUT / "deploy/haproxy.cfg"


def pipeline(sql: str) -> str:
    return json.dumps({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]})


class Balancer:
    def __init__(self, s: Site, port: int) -> None:
        self.site, self.port, self.url = s, port, f"https://127.0.0.1:{port}"
        self.headers = {"Authorization": f"Bearer {s.token}", "Content-Type": "application/json"}

    def connect(self, seconds: float = 60) -> HTTPSConnection:
        return HTTPSConnection("127.0.0.1", self.port, timeout=seconds, context=self.site.tls)

    def is_ready(self) -> bool:
        try:
            connection = self.connect(2)
            connection.request("GET", "/ready")
            return connection.getresponse().status == 200
        except (OSError, HTTPException):
            return False

    def narrow(self) -> HTTPSConnection:
        """A connection with a small window, as a phone's has. Loopback's would hold megabytes."""
        plain, connection = socket.socket(), self.connect()
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        plain.connect(("127.0.0.1", self.port))
        connection.sock = self.site.tls.wrap_socket(plain, server_hostname="127.0.0.1")
        return connection

    @contextmanager
    def neighbours(self, count: int = 6, patience: float = 20) -> Iterator[Harm]:
        """Other databases take small writes through the balancer, each on its own connection."""
        harm, stop = Harm(), threading.Event()

        def write(name: str) -> None:
            connection, body = self.connect(patience), pipeline("INSERT INTO jobs DEFAULT VALUES")
            while not stop.wait(0.05):
                began = time.monotonic()
                try:
                    connection.request("POST", f"/db/{name}/v2/pipeline", body, self.headers)
                    reply = connection.getresponse()
                    if b'"error"' in reply.read() or reply.status != 200:
                        harm.errors.append(str(reply.status))
                except (OSError, HTTPException) as error:
                    harm.errors.append(type(error).__name__)
                    connection.close()
                harm.waits.append(time.monotonic() - began)

        names = [f"neighbour-{n}" for n in range(count)]
        for name in names:
            self.site.create(name)
        threads = [threading.Thread(target=write, args=[name]) for name in names]
        for thread in threads:
            thread.start()
        try:
            time.sleep(1)
            yield harm
        finally:
            stop.set()
            for thread in threads:
                thread.join()


@contextmanager
def balanced(as_edges_url: bool = False) -> Iterator[Balancer]:
    """One region of three edges, with the app `field` and its database `acme`."""
    if not (shutil.which("haproxy") and SHIPPED.exists()):
        print("skipped: this needs haproxy and a checkout")
        sys.exit(SKIPPED)
    with site({"us-east": 3}) as s:
        balancer = Balancer(s, free_ports())
        for name in s.named("edge") if as_edges_url else []:
            s.edit(f'name = "{name}"', f'name = "{name}"\nurl = "{balancer.url}"')
        s.start()
        s.settle()
        s.publish(1, JOBS)
        s.create("acme")
        keys = s.folder / "keys"
        pair = s.folder / "balancer.pem"
        pair.write_text((keys / "node-1.pem").read_text() + (keys / "node-1.key").read_text())
        settings = {
            f"TIDEWATER_EDGE_{n}": f"127.0.0.1:{s.nodes[name]['port']}"
            for n, name in enumerate(s.named("edge"), 1)
        }
        settings["TIDEWATER_LISTEN"] = f"127.0.0.1:{balancer.port}"
        settings |= {"TIDEWATER_CERTIFICATE": str(pair), "TIDEWATER_CA": str(keys / "ca.pem")}
        # HAProxy runs a thread for each core that it may use. Two make every machine alike.
        cores = sorted(os.sched_getaffinity(0))[-2:]
        process = subprocess.Popen(
            ["haproxy", "-q", "-n", "4000", "-f", SHIPPED],
            env=os.environ | settings,
            preexec_fn=lambda: os.sched_setaffinity(0, cores),
        )
        try:
            assert until(balancer.is_ready, 30), "HAProxy did not start"
            yield balancer
        finally:
            process.kill()
            process.wait()
