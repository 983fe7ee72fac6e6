"""In a database of over 64 MiB, reads wait for an open transaction after a release that only adds an empty `REFERENCES` column.

Promise: docs/sql.md, by which such a read waits only if the release changes its answer, or changes or checks rows.
`--control` adds the column without `REFERENCES`.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Failure, call, cluster, finish

KEY = "" if "--control" in sys.argv else "REFERENCES teams"

with cluster("--lakes", 1) as c, ThreadPoolExecutor() as pool:

    def send(baton: object, sql: str) -> object:
        body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]}
        reply = call("POST", f"{c.url}/db/acme/schema/1/v2/pipeline", body, c.token)
        assert reply["results"][0]["type"] == "ok", reply
        return reply["baton"]

    def read() -> tuple[object, float]:
        start = time.monotonic()
        try:
            return c.rows(
                "acme", "SELECT count(*) FROM photos", patience=0
            ), time.monotonic() - start
        except Failure as failure:
            return str(failure), time.monotonic() - start

    c.publish(
        "shop",
        1,
        "CREATE TABLE photos(data); CREATE TABLE teams(id INTEGER PRIMARY KEY); CREATE TABLE jobs(id)",
    )
    c.create("acme", "shop")
    for _ in range(14):
        c.rows("acme", "INSERT INTO photos VALUES (zeroblob(5000000))")
    baton = send(send(None, "BEGIN IMMEDIATE"), "INSERT INTO photos VALUES (1)")
    c.publish("shop", 2, f"ALTER TABLE jobs ADD team {KEY}")
    reading = pool.submit(read)
    while not reading.done():
        baton = send(baton, "SELECT 1")
        time.sleep(0.5)
    answer, took = reading.result()

finish(answer == [[14]] and took < 5, f"the read gave {answer} after {took:.1f} s")
