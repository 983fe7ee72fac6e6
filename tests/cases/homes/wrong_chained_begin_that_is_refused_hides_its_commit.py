"""If the BEGIN of `COMMIT; BEGIN` gets no turn, its client hears of the commit, and no later write commits alone."""

import time
from concurrent.futures import ThreadPoolExecutor

from edge_kit import Stream
from harness import Failure, cluster, finish

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:
    c.create("acme")
    c.rows("acme", "CREATE TABLE jobs(n)")
    time.sleep(3)  # for the leaders to settle
    first, second = Stream(c, "acme"), Stream(c, "acme")
    first.must("BEGIN", "INSERT INTO jobs VALUES ('kept')")
    begun = pool.submit(second.must, "BEGIN IMMEDIATE")
    chain = [{"type": "sequence", "sql": "COMMIT; BEGIN IMMEDIATE"}]
    while True:
        sent = pool.submit(first.post, chain)
        while not sent.done():
            time.sleep(0.1)
            if begun.done():
                begun.result()
                second.must("SELECT 1")
        if error := sent.result()[0].get("error"):
            break
    second.must("COMMIT")
    [stray] = first.send("INSERT INTO jobs VALUES ('stray')")
    first.must("ROLLBACK")
    first.must("INSERT INTO jobs VALUES ('later')")
    rows = c.rows("acme", "SELECT * FROM jobs")
    is_told = error["code"] == "OUTCOME_UNKNOWN" and "before BEGIN have run" in error["message"]
    finish(
        is_told and isinstance(stray, Failure) and rows == [["kept"], ["later"]],
        f"the script got {error}, the next write got {stray}, and the table has {rows}",
    )
