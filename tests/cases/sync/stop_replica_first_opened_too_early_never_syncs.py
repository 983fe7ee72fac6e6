"""A libSQL replica whose first request meets a lasting error hides that, and can never sync afterwards.

libSQL probes `GET /info` as it opens a file. It takes any status but 200 for an older server, and
tries gRPC, which leaves a file that every later open refuses. Here the database doesn't exist yet.
"""

from harness import Cluster, cluster, finish
from live_kit import LIBSQL_JS, Phone


def first_pull(c: Cluster) -> str:
    replica = Phone(c, LIBSQL_JS, "acme/schema/1")
    assert replica.process.stdin and replica.process.stdout
    print('"pull"', file=replica.process.stdin, flush=True)
    # libSQL prints its own log between the replies.
    reply = next(it for it in replica.process.stdout if it.startswith("{")).strip()
    replica.process.kill()
    replica.process.wait()
    return reply


with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    first = first_pull(c)
    c.create("acme", "field")
    last = first_pull(c)
    finish(
        "NOT_FOUND" in first and "error" not in last,
        f"the first sync gave {first}, and once the database was made it gave {last}",
    )
