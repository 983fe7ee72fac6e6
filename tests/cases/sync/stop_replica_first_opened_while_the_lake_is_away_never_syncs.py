"""A libSQL replica that is first opened while the lake is away can never sync, until its file is deleted.

libSQL probes `GET /info` as it opens a file. It takes any status but 200 for an older server, and tries gRPC,
which leaves a file that every later open refuses.

With --control, the lake stays up.
"""

from harness import cluster, finish
from live_kit import CONTROL, LIBSQL_JS, Phone
from nodes import find, kill, start

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    lake = [] if CONTROL else find(c, "lake")
    kill(lake)
    replica = Phone(c, LIBSQL_JS, "acme/schema/1")
    assert replica.process.stdin and replica.process.stdout
    print('"pull"', file=replica.process.stdin, flush=True)
    # libSQL prints its own log between the replies.
    first = next(it for it in replica.process.stdout if it.startswith("{")).strip()
    replica.process.kill()
    start(c, lake)
    c.lake("field", "SELECT count(*) FROM jobs")
    again = Phone(c, LIBSQL_JS, "acme/schema/1")
    assert again.process.stdin and again.process.stdout
    print('"pull"', file=again.process.stdin, flush=True)
    last = next(it for it in again.process.stdout if it.startswith("{")).strip()
    again.process.kill()
    finish("error" not in last, f"the first sync gave {first}, and with the lake up it gave {last}")
