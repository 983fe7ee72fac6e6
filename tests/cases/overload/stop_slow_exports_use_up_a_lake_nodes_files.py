"""Slow exports use up a lake node's open files, while `status` says that all is well.

Promise L4: clients get at most three quarters of a node's limit on open files. Each export holds a
connection and a file at the lake node. Those that don't fit must be refused, and say why.
"""

import socket

from harness import cluster, finish, until
from nodes import find
from overload_kit import ask_over_a_thin_link, limit_nodes_files
from stress_kit import SCHEMA, count_to

limit_nodes_files(384)
with cluster("--lakes", 1, "--edge-threads", 2) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", count_to(25) + "INSERT INTO docs SELECT i, hex(randomblob(50000)) FROM n")
    assert c.lake("field", "SELECT count(*) FROM docs") == [[25]]
    lake = find(c, "lake")[0]
    clients: list[socket.socket] = []

    def export() -> bytes:
        clients.append(ask_over_a_thin_link(lake["url"], "GET", "/v1/history/acme/export"))
        clients[-1].settimeout(60)
        return clients[-1].recv(1000)

    def is_reported() -> bool:
        return "lack of open files for clients" in str(c.manage("GET", "status")["problems"])

    def is_reported_meanwhile() -> bool:
        if b" 200 " not in export():
            clients.pop().close()
        return is_reported()

    refusal = next(reply for reply in (export() for _ in range(384)) if b" 200 " not in reply)
    clients.pop().close()
    if b"os error" in refusal or b" 503 " not in refusal:
        finish(False, f"after {len(clients)} exports, one got {refusal[-200:]!r}")
    assert until(is_reported_meanwhile, 60), "status names no shortage"
    for client in clients:
        client.close()
    assert until(lambda: b" 200 " in export(), 60), "exports are still refused"
    finish(until(lambda: not is_reported(), 60), "status must be rid of the shortage")
