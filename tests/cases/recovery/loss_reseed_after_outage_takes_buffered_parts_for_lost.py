"""A reseed just after an outage throws away its records, if a large upgrade waits in the buffer."""

# R6, P2, and recovery.md: a reseed "leaves alone a group that only lags". Nothing was put back. The
# upgrade's parts are still in the buffer, so they have no receipts, and the reseed takes them for
# files that the store has lost. The control has no release.

import sys
import time

from harness import Failure, finish, now, until
from known_kit import JOBS, regions
from nodes import dev
from ops_kit import post, problems

FILL = """
    WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n WHERE i < {first} + 999)
    INSERT INTO jobs SELECT i, hex(randomblob(1000)) FROM n
"""

with regions(1, "--buffer", "32MiB", "--store-latency", 50) as c:
    c.publish("field", 1, JOBS + "CREATE TABLE notes(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    for first in range(1, 6001, 1000):
        c.rows("acme", FILL.format(first=first))
    assert c.lake("field", "SELECT count(*) FROM jobs") == [[6000]]

    dev(c, "cut", "lake", "store")
    c.rows("acme", "UPDATE jobs SET title = 'x' WHERE id = 1")
    cut = time.monotonic()
    if "--control" not in sys.argv:
        c.publish("field", 2, "ALTER TABLE jobs ADD state TEXT; UPDATE jobs SET state = 'open';")
        c.rows("acme/schema/2", "SELECT state FROM jobs WHERE id = 1", patience=60)
    c.rows("acme", "INSERT INTO notes VALUES (1)")
    moment = now()
    c.rows("acme", "DELETE FROM notes")
    time.sleep(max(0, cut + 62 - time.monotonic()))
    dev(c, "heal")
    replies = []
    until(lambda: replies.append(post(c, "lake/reseed")) or "failure" not in replies[-1], 30)
    print(replies[-1])
    assert until(lambda: not problems(c), 60), problems(c)

    ((in_feed,),) = c.lake("field", "SELECT count(*) FROM history.notes")
    try:
        then: object = c.lake("field", "SELECT count(*) FROM notes", moment)
    except Failure as failure:
        then = failure.code
    finish(
        in_feed == 2 and then == [[1]],
        f"expected 2 acknowledged changes in the feed, and [[1]] note at a time in the outage, got "
        f"{in_feed} and {then}",
    )
