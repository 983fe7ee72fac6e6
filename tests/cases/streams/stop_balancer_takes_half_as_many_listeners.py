"""The shipped balancer now stops serving at half of its limit on connections.

HAProxy is allowed 4,000 connections here, as in the project's own cases. With 2,100 listeners, some are
never answered, and no new client can write. The configuration of 0.4.0 serves them all. If `maxconn` is
not set, HAProxy derives it from its limit on open files, and the same happens at half of that.

Promise: F5, a node takes 24,576 listeners and no writer waits for one, and CL7. Neither the manual nor
the file says that a balancer needs twice the connections that it did.

Cause: deploy/haproxy.cfg passes each client from `frontend clients` to `frontend requests`, and both
count against the global `maxconn`. In the control there are 1,500 listeners.
"""

import resource
import sys
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, HTTPResponse

from balancer_kit import Balancer, balanced, pipeline
from harness import finish

LISTENERS = 1500 if "--control" in sys.argv else 2100
streams: list[HTTPResponse] = []
failures: list[str] = []


def listen(b: Balancer) -> None:
    if failures:
        return
    try:
        connection = b.connect(15)
        connection.request("GET", "/db/acme/changes", headers=b.headers | {"Connection": "close"})
        streams.append(reply := connection.getresponse())
        assert reply.status == 200, reply.status
    except (OSError, HTTPException) as error:
        failures.append(repr(error))


most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
with balanced() as b, ThreadPoolExecutor(8) as pool:
    list(pool.map(listen, [b] * LISTENERS))
    try:
        writer, body = b.connect(10), pipeline("INSERT INTO jobs DEFAULT VALUES")
        writer.request("POST", "/db/acme/v2/pipeline", body, b.headers)
        wrote = str(writer.getresponse().status)
    except (OSError, HTTPException) as error:
        wrote = repr(error)
    finish(
        len(streams) == LISTENERS and wrote == "200",
        f"{len(streams)} of {LISTENERS} listeners were served, and a write then got {wrote}",
    )
