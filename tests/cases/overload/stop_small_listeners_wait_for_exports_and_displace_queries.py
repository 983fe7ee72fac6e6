"""A listener that has missed one tiny write claims 128 MiB on a lake node, so other databases' reads are stopped.

Cause: `gather` in history/src/feed/recall.rs takes a turn of GATHER_BYTES whatever the window's size.
With --control no listener resumes.
"""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import call, cluster, finish, now
from overload_kit import IS_CONTROL, fetch, listen, outcome
from stress_kit import SCHEMA, SMALL_LAKES, count_to

with cluster("--lakes", 1, "--edge-threads", 2, *SMALL_LAKES) as c:
    c.publish("field", 1, SCHEMA)
    c.create("tiny", "field")
    c.create("big", "field")
    c.rows("tiny", "INSERT INTO marks VALUES (1)")
    for _ in range(4):
        c.rows("big", count_to(10000) + "INSERT INTO docs SELECT NULL, hex(randomblob(500)) FROM n")
    assert c.lake("field", "SELECT count(*) FROM docs") == [[40000]]
    at, done = now(), threading.Event()
    waits: list[float] = []
    time.sleep(5)

    def resume() -> None:
        while not done.wait(0.2) and not IS_CONTROL:
            began = time.monotonic()
            listen(c.url, "tiny", 1, 2)
            waits.append(round(time.monotonic() - began, 2))

    def work() -> dict[str, str]:
        query = {
            "app": "field",
            "sql": "SELECT count(DISTINCT body), count(DISTINCT lower(body)) FROM docs",
        }
        past = "SELECT sum(length(b)) FROM (SELECT body || body || body || body AS b FROM docs ORDER BY 1 LIMIT -1 OFFSET 1)"
        return {
            "query": outcome(lambda: call("POST", f"{c.url}/v1/lake/query", query, None)),
            "past": outcome(lambda: c.rows(f"big/at/{at}", past, patience=0)),
        }

    print("before", work(), flush=True)
    threading.Thread(target=resume, daemon=True).start()
    seen = Counter(it for _ in range(3) for it in work().items())
    print(seen, "waits", max(waits, default=0), flush=True)
    with ThreadPoolExecutor(4) as pool:
        list(
            pool.map(
                lambda _: outcome(lambda: fetch(c.url, "GET", "/v1/history/big/export")), range(4)
            )
        )
    time.sleep(1)
    done.set()
    finish(
        all(it[1] == "ok" for it in seen),
        f"{seen}; beside exports a listener waited {max(waits, default=0)} s",
    )
