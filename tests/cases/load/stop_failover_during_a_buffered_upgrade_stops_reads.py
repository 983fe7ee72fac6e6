"""After a failover during a buffered upgrade, its dead parts keep the next try out, and reads stop."""

# P9, and schema-changes.md: in an outage a large upgrade "runs once a request needs it, provided that
# the rows leave an eighth of the buffer free". These 16 MB do, in 32 MiB. But the first try's parts stay
# in the buffer, though no record will name them. In the control the leader is not killed.

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import finish
from known_kit import JOBS, regions, rows_within
from nodes import dev, find, kill, leader, start, through

FILL = """
    WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n WHERE i < {first} + 999)
    INSERT INTO jobs SELECT i, hex(randomblob(1000)) FROM n
"""
READ = "SELECT state FROM jobs WHERE id = 1"

with regions(1, "--buffer", "32MiB", "--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.publish("field", 1, JOBS)
    c.create("acme", "field")
    for first in range(1, 8001, 1000):
        c.rows("acme", FILL.format(first=first))
    assert c.lake("field", "SELECT count(*) FROM jobs") == [[8000]]
    home = leader(c, "acme")
    c = through(c, next(it for it in find(c, "edge") if it["name"] != home["name"]))

    dev(c, "cut", "lake", "store")
    c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN state TEXT; UPDATE jobs SET state = 'open';")
    reading = pool.submit(rows_within, c, "acme/schema/2", READ, 45)
    if "--control" not in sys.argv:
        log = c.folder / "logs" / f"{home['name']}.log"
        while "has a large record's rows" not in log.read_text() and not reading.done():
            time.sleep(0.005)
        kill([home])
        start(c, [home])
    rows = reading.result()
    finish(rows == [["open"]], f"expected [['open']] within 45 s, got {rows}")
