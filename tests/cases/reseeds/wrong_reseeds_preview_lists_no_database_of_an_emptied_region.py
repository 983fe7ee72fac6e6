"""A reseed's preview lists no database of an emptied region, though the run recovers them all."""

# docs/recovery.md: the preview shows "what each side would lose". A preview doesn't found emptied
# groups again, so they aren't in `routes`, and `is_dead` in reseed/dead.rs takes them for dead.
# `homeless` then leaves out all their databases. Control: the region keeps its disks.

import time

from harness import finish
from operator_kit import CONTROL, JOBS
from operators_kit import quiet, started

with started({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.publish(1, JOBS)
    for db in ("acme", "zeta"):
        s.create(db, "eu-west")
        s.rows(db, "INSERT INTO jobs VALUES (1, 'first')")
    quiet(s)
    s.kill("eu-west") if CONTROL else s.destroy("eu-west")
    s.start()
    time.sleep(8)

    def steps(preview: bool) -> list[tuple[str, str]]:
        report = s.manage("POST", "lake/reseed", {"preview": preview})
        return sorted((it["name"], it["action"]) for it in report["databases"])

    shown, taken = steps(True), steps(False)
    finish(shown == taken, f"the preview listed {shown}, and the reseed did {taken}")
