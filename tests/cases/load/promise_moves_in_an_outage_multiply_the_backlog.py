"""In an outage, each move of a database back and forth multiplies its backlog, until a few writes fill the buffer."""

# P9, E2. If a target keeps the records that it has from an earlier stay, the next move sends all the
# copies. The backlog then grows as Fibonacci's numbers do, and the database's 1 MB of writes uses up
# its share of 64 MiB. In the control, it moves once.

import sys

from harness import Failure, finish
from known_kit import JOBS, regions
from nodes import dev, find
from record_kit import once

WRITE = "INSERT INTO jobs(title) VALUES (zeroblob(100000))"

# With one edge, a region has one group.
with regions(3, "--lakes", 1, "--edges", 1, "--buffer", "64MiB") as c:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    c.lake("field", "SELECT count(*) FROM jobs")
    dev(c, "cut", "lake", "store")
    for _ in range(10):
        c.rows("acme", WRITE)
    moves, door = 0, find(c, "edge")[0]
    while moves < (1 if "--control" in sys.argv else 12):
        try:
            c.manage("POST", "databases/acme/move", {"region": ["eu-west", "us-east"][moves % 2]})
        except Failure as failure:
            print(failure)
            break
        moves += 1
    got = once(door, "acme", WRITE)
    finish(got == [], f"after 1 MB of writes and {moves} moves, a write got {got}")
