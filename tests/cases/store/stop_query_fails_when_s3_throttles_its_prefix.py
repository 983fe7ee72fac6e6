"""Queries that together read faster than the store's limit for a prefix fail, where they should slow down."""

# S3 answers 503 SlowDown past 5,500 gets a second to a partition, until it has split that. The mock's limit is
# scaled down to this small lake. The control has the same limit, but queues.

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from disks_kit import Request
from harness import Failure, call, finish
from nodes import find, kill, start
from slow_store_kit import Store, compact, lake_on
from wide_kit import create_many, run_all

RATE, TABLES = 300, [f"t{n}" for n in range(16)]
store, lock, due = Store(), threading.Lock(), [0.0]


def throttle(request: Request) -> bool:
    store.count_and_wait(request)
    if request.command != "GET" or not request.key.startswith("shards/"):
        return False
    with lock:
        now = time.monotonic()
        wait = max(due[0], now - 0.2) - now
        is_refused = wait > 0 and "--control" not in sys.argv
        due[0] = due[0] if is_refused else now + wait + 1 / RATE
        store.counts.update(refused=int(is_refused))
    if is_refused:
        request.refuse(503, "SlowDown")
    time.sleep(0 if is_refused else max(wait, 0))
    return is_refused


with lake_on(store, 64) as c:
    c.publish(
        "field", 1, "".join(f"CREATE TABLE {t}(id INTEGER PRIMARY KEY, note);" for t in TABLES)
    )
    names = create_many(c, "field", 320)
    rows = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) "
    rows += "INSERT INTO {} SELECT i, hex(randomblob(8)) FROM n"
    run_all(c, ((name, rows.format(t)) for t in TABLES for name in names), clients=8)
    compact(c, store, "field")
    lakes = find(c, "lake")
    kill(lakes)
    start(c, lakes)
    c.cli("status", "--wait", 30)
    store.wait_until_unread(1.5)
    store.is_slow, store.meddle, began = True, throttle, time.monotonic()
    store.counts.clear()

    def count(table: str) -> object:
        body = {"app": "field", "sql": f"SELECT count(note) FROM {table}"}
        try:
            return call("POST", f"{c.url}/v1/lake/query", body, c.token)["rows"][0][0]
        except Failure as failure:
            return str(failure)[:200]

    with ThreadPoolExecutor(len(TABLES)) as pool:
        failed = [it for it in pool.map(count, TABLES) if it != 320_000]
    finish(
        not failed,
        f"expected {len(TABLES)} answers, but {len(failed)} failed after {time.monotonic() - began:.1f} s, "
        f"{store.counts['gets']} gets and {store.counts['refused']} refusals: {failed[:1]}",
    )
