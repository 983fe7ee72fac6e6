"""A database that takes over 1 MiB of changes in each round trip never moves, so its region's evacuation never ends.

The database holds 1 MB. One client keeps updating its rows of 100 kB, 80 times a second, in a healthy
cluster whose regions are 200 ms apart. The evacuation neither ends nor fails for as long as the
client writes, and it ends within seconds once the client stops. `db move` hangs in the same way.

Promises: M5 (an evacuation's databases move while they serve) and M4. The manual says that they "move
in batches while they serve, and each pauses only for its hand-over".

Cause: `plan_records` in crates/edge/src/moves/packing.rs sends the unconfirmed records in parts of
1 MiB, one part at a time, and a round ends only when a part reaches the queue's present end. So
`advance` in source.rs never ends the first round, and the limit of `ROUNDS`, after which a busy
database "is sealed anyway", is never reached.

With --control, the client writes 20 times a second.
"""

import sys
import tempfile
import threading
import time
from pathlib import Path

from edge_kit import attempt, numbers
from harness import Cluster, finish, running, until
from nodes import leader, through

RATE = 20 if "--control" in sys.argv else 80
PATIENCE = 60
IDLE = [f"idle-{n}" for n in range(6)]


def write(c: Cluster, stop: threading.Event, acknowledged: list[float]) -> None:
    due = time.monotonic()
    while not stop.wait(max(0, due - time.monotonic())):
        due = max(due + 1 / RATE, time.monotonic() - 0.2)
        sql = f"UPDATE photos SET views = views + 1 WHERE id = {len(acknowledged) % 10 + 1}"
        if attempt(c, "acme", sql) == []:
            acknowledged.append(time.monotonic())


with tempfile.TemporaryDirectory() as scratch:
    folder, log = Path(scratch, "cluster"), Path(scratch, "log")
    flags = ["--regions", 2, "--latency", 200, "--lakes", 1, "--edge-threads", 1]
    with running(log, "dev", "--dir", folder, "--port", 0, *flags):
        assert until(lambda: "\nready" in "\n" + log.read_text(), 90), "the cluster did not start"
        c = Cluster(folder)
        for name in ["acme", *IDLE]:
            c.create(name)
        c.rows("acme", "CREATE TABLE photos (id INTEGER PRIMARY KEY, views INTEGER, image BLOB)")
        c.rows("acme", f"INSERT INTO photos SELECT i, 0, zeroblob(100000) FROM {numbers(10)}")

        stop = threading.Event()
        acknowledged: list[float] = []
        home = through(c, leader(c, "acme"))
        threading.Thread(target=write, args=(home, stop, acknowledged), daemon=True).start()
        time.sleep(3)

        words = ["region", "evacuate", "us-east", "--url", c.url]
        with running(Path(scratch, "evacuation"), *words) as evacuation:
            began = time.monotonic()
            has_ended = until(lambda: evacuation.poll() is not None, PATIENCE)
            took, told = time.monotonic() - began, c.manage("GET", "status")["problems"]
            homes = {db: c.manage("GET", f"databases/{db}")["region"] for db in ["acme", *IDLE]}
            stop.set()
            stopped = time.monotonic()
            assert evacuation.wait(90) == 0, Path(scratch, "evacuation").read_text()
            afterwards = time.monotonic() - stopped

left = [db for db, region in homes.items() if region == "us-east"]
rate = len(acknowledged) / (acknowledged[-1] - acknowledged[0])
if has_ended or not left:
    finish(True, f"every database moved within {took:.0f} s, beside {rate:.0f} writes a second")
finish(
    False,
    f"after {took:.0f} s beside {rate:.0f} writes a second, {left} had not moved, and `status` listed "
    f"{[it['what'] for it in told]}. The evacuation ended {afterwards:.0f} s after the client stopped",
)
