"""A client never lets go of the lock if a statement lies between COMMIT and BEGIN, or it chains by savepoints.

Promise: L10. Cause: a home runs a request in one piece. So it has to roll the new transaction back.
With --control, the statement that ends the transaction has a request of its own.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream, attempt, loses_its_turn
from harness import cluster, finish

INSERT: str = "INSERT INTO jobs VALUES (1)"
CHAINS: list[list[str]] = [
    ["COMMIT", "SELECT count(*) FROM jobs", "BEGIN"],
    ["RELEASE a", "SAVEPOINT a"],
]

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:

    def starves(n: int, chain: list[str]) -> str:
        db = f"db-{n}"
        c.create(db)
        c.rows(db, "CREATE TABLE jobs(n)")
        time.sleep(3)
        s = Stream(c, db)
        s.must(chain[-1], INSERT)
        other = pool.submit(attempt, c, db, "INSERT INTO jobs VALUES (2)", 0)
        while not other.done():
            time.sleep(0.05)
            if "--control" in sys.argv:
                s.must(chain[0])
                s.must(*chain[1:], INSERT)
            else:
                loses_its_turn(s, s.send(*chain, INSERT), chain[-1], INSERT)
        return "" if other.result() == [] else f"beside {chain}: {other.result()}. "

    told: str = "".join(pool.map(starves, range(len(CHAINS)), CHAINS))
    finish(not told, told or "the other writer had its turn")
