"""In a healthy cluster, a request that meets a create and then a delete is told to reseed."""

# E2. The control deletes each database half a second after its creation.

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Failure, finish
from nodes import find, through
from record_kit import regions

REGIONS = ["us-east", "eu-west", "ap-south"]

with regions("10-30") as c, ThreadPoolExecutor(9) as pool:
    odd: list[str] = []
    stop, db = threading.Event(), "scratch"

    def read(node: dict[str, str]) -> None:
        while not stop.is_set():
            try:
                through(c, node).rows(db, "SELECT 1", patience=0)
            except Failure as failure:
                if "reseed" in failure.message:
                    odd.append(str(failure))

    readers = [pool.submit(read, node) for node in find(c, "edge")]
    try:
        for number in range(60):
            db = f"scratch-{number}"
            c.manage("PUT", f"databases/{db}", {"region": REGIONS[number % 3]})
            time.sleep(0.5 if "--control" in sys.argv else 0)
            c.manage("DELETE", f"databases/{db}")
    finally:
        stop.set()
    finish(not odd, f"{len(odd)} requests were told to reseed: {odd[:1]}")
