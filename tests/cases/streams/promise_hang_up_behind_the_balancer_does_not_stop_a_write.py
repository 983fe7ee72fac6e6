"""Behind the shipped balancer, a write goes on after its HTTP/1.1 client has hung up, and holds its database.

Promise: T4, when a client hangs up, its request stops and its transaction is rolled back.

Cause: without `option abortonclose` in the defaults of deploy/haproxy.cfg, the edge never hears of the close.
In the control, the client that hangs up talks straight to an edge.
"""

import sys
import time

from balancer_kit import balanced, pipeline
from harness import finish

SLOW = """INSERT INTO jobs(note)
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT max(n) FROM r"""

with balanced() as b:
    for _ in range(4):
        first = (
            b.site.connect(b.site.named("edge")[0], 60) if "--control" in sys.argv else b.connect()
        )
        first.request("POST", "/db/acme/v2/pipeline", pipeline(SLOW), b.headers)
        time.sleep(1)
        first.close()
        second, body = b.connect(), pipeline("INSERT INTO jobs DEFAULT VALUES")
        second.request("POST", "/db/acme/v2/pipeline", body, b.headers)
        reply = second.getresponse()
        if reply.status != 200:
            finish(False, f"the next write got {reply.status}: {reply.read()[:110].decode()}")
    finish(True, "each hang-up freed the database")
