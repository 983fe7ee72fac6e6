"""One database's slow exports fill a lake node's memory for requests, and other databases' work is refused.

operations.md, Memory: when another database asks, the node takes memory back from the heaviest, and closes
its oldest unread replies. Cause: routes/export.rs holds 768 KiB for each download in a claim that can't be
revoked. With --control there are 20 exports.
"""

import socket

from harness import call, cluster, finish, now
from nodes import find
from overload_kit import IS_CONTROL, ask_over_a_thin_link, fetch, outcome
from stress_kit import SCHEMA, count_to, metric

with cluster("--lakes", 1, "--edge-threads", 2, "--set", 'lake.query_memory = "128 MiB"') as c:
    c.publish("field", 1, SCHEMA)
    for db, rows in (("acme", 25), ("other", 200)):
        c.create(db, "field")
        c.rows(db, count_to(rows) + "INSERT INTO docs SELECT i, hex(randomblob(50000)) FROM n")
    assert c.lake("field", "SELECT count(*) FROM docs") == [[225]]
    lake, at = find(c, "lake")[0], now()

    def others() -> dict[str, str]:
        query = {"app": "field", "sql": "SELECT count(DISTINCT body) FROM docs"}
        past = "SELECT count(DISTINCT body), count(DISTINCT lower(body)) FROM docs"
        return {
            "query": outcome(lambda: call("POST", f"{c.url}/v1/lake/query", query, None)),
            "past": outcome(lambda: c.rows(f"other/at/{at}", past, patience=0)),
            "export": outcome(lambda: fetch(c.url, "GET", "/v1/history/other/export")),
        }

    print("before", others(), flush=True)
    clients: list[socket.socket] = []
    for _ in range(2 if IS_CONTROL else 19):
        new = [
            ask_over_a_thin_link(lake["url"], "GET", "/v1/history/acme/export") for _ in range(10)
        ]
        for client in new:
            client.settimeout(60)
            client.recv(100)
        clients += new
    print("held MiB", metric(lake, "tidewater_query_memory_bytes") / 2**20, flush=True)
    after = others()
    finish(set(after.values()) == {"ok"}, str(after))
