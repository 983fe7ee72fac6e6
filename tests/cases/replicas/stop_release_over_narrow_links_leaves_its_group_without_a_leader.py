"""Over links of 20 Mbit/s, the upgrade of a database of 12 MB deposes each leader that tries it.

Each edge's link carries 20 Mbit/s and is otherwise idle. It would carry the upgrade in under half a
minute. But the leader is deposed while it sends the upgrade's parts, and the next one begins the same
upgrade again. The region holds several elections a second from then on, and clients of the new
version get `UNAVAILABLE`.

Promise: R2, "A group serves while two of its members can", and V9, "Every migration works at every
size". The manual names no least speed of a link.

Cause: `RaftGroup::send_appends` in crates/replication/src/group/leader.rs puts up to 4 MiB on its way
to each member, in batches of 1 MiB, whatever the link's speed. Every group's heartbeats queue behind
those on one connection, and `beat` and `tick_election` count only whole messages as signs of life,
within 600 and 450 ms. Nothing holds back an upgrade that has cost its leader the term.

With --control, the links carry 1,000 Mbit/s.
"""

import shutil
import sys
import time

from edge_kit import attempt, numbers
from harness import SKIPPED, finish, until
from netns_kit import hosts, sh
from nodes import find

MEGABITS = 1000 if "--control" in sys.argv else 20
UPGRADED = "SELECT count(summary) FROM jobs"

if not shutil.which("tc"):
    print("needs the program tc")
    sys.exit(SKIPPED)

with hosts(3) as c:
    c.publish("field", 1, "CREATE TABLE jobs (id INTEGER PRIMARY KEY, notes TEXT)")
    c.create("acme", "field")
    for _ in range(12):
        c.rows("acme", f"INSERT INTO jobs (notes) SELECT hex(randomblob(500)) FROM {numbers(1000)}")
    time.sleep(5)
    for edge in find(c, "edge"):
        sh(f"tc qdisc add dev eth0 root tbf rate {MEGABITS}mbit burst 64kb latency 20ms", on=edge)

    c.publish(
        "field", 2, "ALTER TABLE jobs ADD summary TEXT; UPDATE jobs SET summary = lower(notes)"
    )
    is_upgraded = until(lambda: attempt(c, "acme", UPGRADED, 0) == [[12_000]], 70)
    older = attempt(c, "acme/schema/1", "SELECT count(*) FROM jobs", 0)
    elections = sum(log.read_text().count('"elected"') for log in (c.folder / "logs").iterdir())

finish(
    is_upgraded,
    f"the upgrade {'committed' if is_upgraded else 'had not committed after 70 s'}, with "
    f"{elections} elections in all; a read of the old version then gave {str(older)[:80]}",
)
