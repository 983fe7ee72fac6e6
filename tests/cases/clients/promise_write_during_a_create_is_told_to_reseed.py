"""In a healthy cluster, a request that meets its database's creation is told that it was lost."""

# E2. The home answers NOT_FOUND just before it has the database. By the time that the router asks
# the catalog (`unless_lost` in catalog/src/names.rs), the create has ended and the row is live, so
# it says "the home has lost it" and advises a reseed. The control waits for the create.

import sys
from concurrent.futures import ThreadPoolExecutor

from harness import Failure, cluster, finish

with cluster("--lakes", 1) as c, ThreadPoolExecutor(6) as pool:
    c.publish("field", 1, "CREATE TABLE jobs(title TEXT);")
    odd: list[str] = []

    def write(db: str) -> None:
        while True:
            try:
                c.rows(db, "INSERT INTO jobs VALUES ('first')", patience=0)
                return
            except Failure as failure:
                if "reseed" in failure.message:
                    odd.append(str(failure))

    for number in range(60):
        db = f"acme-{number}"
        if "--control" in sys.argv:
            c.create(db, "field")
        writers = [pool.submit(write, db) for _ in range(6)]
        if "--control" not in sys.argv:
            c.create(db, "field")
        for writer in writers:
            writer.result()
    finish(not odd, f"{len(odd)} requests were told to reseed: {odd[:1]}")
