"""A request goes on after its HTTP/1.1 client has hung up, if the client had sent more after it.

Promise T4: when a client hangs up, its request stops. The loop serves the small request here, and hyper the large one.
"""

import nodes
from harness import Json, cluster, finish, until
from homes_wire_kit import CLOSE, Http, execute
from stress_kit import metric

ENDLESS = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT max(n) FROM r"


def is_stopped(edges: list[Json], sql: str) -> bool:
    def total(name: str) -> float:
        return sum(metric(edge, f"tidewater_{name}_requests_total") for edge in edges)

    slow, abandoned, link = total("slow"), total("abandoned"), Http(edges[0]["url"])
    bodies = [{"requests": [execute(it), CLOSE]} for it in (sql, "SELECT 1")]
    link.link.sendall(b"".join(link.request("/db/acme/v2/pipeline", it) for it in bodies))
    assert until(lambda: total("slow") > slow, 120)
    link.close()
    return until(lambda: total("abandoned") > abandoned, 60)


with cluster("--lakes", 1) as c:
    c.create("acme")
    c.rows("acme", "SELECT 1")
    stopped = [is_stopped(nodes.find(c, "edge"), ENDLESS + " " * size) for size in (0, 100_000)]
    finish(all(stopped), f"the small and the large request were stopped: {stopped}")
