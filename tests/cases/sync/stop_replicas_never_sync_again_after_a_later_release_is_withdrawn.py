"""After a release is withdrawn, libSQL's replicas on an earlier version never sync again.

The copy's follower subscribes again when it hears of the withdrawal, and must not wait on its old subscription.

With --control, the release is not withdrawn.
"""

import select
import time

from harness import cluster, finish
from live_kit import CONTROL, LIBSQL_JS, Phone

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    c.publish("field", 2, "CREATE TABLE notes(id INTEGER PRIMARY KEY)")
    if not CONTROL:
        c.manage("POST", "apps/field/rollout", {"withdraw": True})
    c.rows("acme", "INSERT INTO jobs VALUES (2)")
    replica = Phone(c, LIBSQL_JS, "acme/schema/1")
    replica.pull()
    time.sleep(3)
    c.rows("acme/schema/1", "INSERT INTO jobs VALUES (3)")
    assert replica.process.stdin and replica.process.stdout
    print('"pull"', file=replica.process.stdin, flush=True)
    has_ended = select.select([replica.process.stdout], [], [], 20)[0]
    reply = replica.process.stdout.readline().strip() if has_ended else "no answer in 20 s"
    replica.process.kill()
    finish(reply.startswith('{"rows"'), f"the sync after one write gave {reply}")
