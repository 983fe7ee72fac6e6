"""With 100 apps and 200 releases an hour, a reopened region never gets a group that takes databases."""

# R1, S4, and the brief's 200 schema changes an hour. control/src/groups.rs:85 opens a new group
# only if nothing was published while it was given every version, and each retry gives it every
# version again, one app after another (apps.rs:271). Each app costs round trips to the catalog and
# the group, so a pass outlasts the 18 s between releases. In the control, nothing is released meanwhile.

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Failure, call, finish
from record_kit import regions

APPS, GAP_SECONDS, PATIENCE_SECONDS = 100, 18, 180
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);"

with regions("60-200") as c:
    for app in range(APPS):
        c.publish(f"app{app:03}", 1, JOBS)
    c.manage("POST", "regions/ap-south/evacuate", {})
    stop = threading.Event()

    def release() -> None:
        for version in range(2, 100):
            if "--control" in sys.argv or stop.wait(5 if version == 2 else GAP_SECONDS):
                return
            c.publish("app000", version, f"ALTER TABLE jobs ADD COLUMN c{version};")

    def reopens(seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            try:
                call("POST", f"{c.url}/v1/regions/ap-south/reopen", {}, None)
                return True
            except Failure as failure:
                print(f"after {time.monotonic() - began:.0f} s: {failure}", flush=True)
        return False

    with ThreadPoolExecutor(1) as pool:
        releases, began = pool.submit(release), time.monotonic()
        holds = reopens(PATIENCE_SECONDS)
        waited = time.monotonic() - began
        try:
            c.manage("PUT", "databases/acme", {"region": "ap-south"}) if not holds else None
        except Failure as failure:
            print("a create there gets", failure)
        stop.set()
    releases.result()
    if not holds and reopens(90):
        print(
            f"it reopened {time.monotonic() - began - waited:.0f} s later, once releases had stopped"
        )
    finish(holds, f"the region {'reopened' if holds else 'had not reopened'} after {waited:.0f} s")
