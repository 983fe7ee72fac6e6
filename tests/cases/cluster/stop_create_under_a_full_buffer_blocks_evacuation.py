"""One create that met a full buffer keeps an evacuation from moving any database of its group."""

# operations.md: in an outage an evacuation "moves everything and then waits". A create takes its name before
# its group refuses it (control/src/create.rs:117), and evacuation/emptying.rs:31 gives up until that create is
# done, before it has moved anything. The buffer can't drain, so the group's databases go on refusing writes,
# while those of the other groups take writes in their new region. In the control, nothing is created.

import sys
import time

from harness import Failure, call, finish, until
from known_kit import JOBS, regions
from nodes import dev, find
from record_kit import in_background, once

SEED = "CREATE TABLE rates(text); INSERT INTO rates VALUES (zeroblob(4000));"
NAMES = [f"db{number}" for number in range(24)]

with regions(3, "--lakes", 1, "--buffer", "1MiB") as c:
    c.publish("field", 1, JOBS + SEED)
    for name in NAMES:
        c.create(name, "field")
    c.lake("field", "SELECT count(*) FROM jobs")
    dev(c, "cut", "us-east", "lake")
    door, writing = find(c, "us-east")[0], NAMES
    while writing:
        write = "INSERT INTO jobs(title) VALUES (zeroblob(2000))"
        writing = [name for name in writing if once(door, name, write) != "BUFFER_FULL"]

    for number in range(0 if "--control" in sys.argv else 20):
        try:
            call(
                "PUT",
                f"{c.url}/v1/databases/new{number}",
                {"region": "us-east", "app": "field"},
                None,
            )
        except Failure as failure:
            print(failure)
            break

    def staying() -> list[str]:
        listed = c.manage("GET", "databases?region=us-east")["databases"]
        return [it["name"] for it in listed if it["name"] in NAMES]

    began = time.monotonic()
    in_background(find(c, "eu-west")[0], "regions/us-east/evacuate", {})
    until(lambda: not staying(), 60)
    left = {name: once(door, name, write) for name in staying()}
    finish(
        not left, f"after {time.monotonic() - began:.0f} s, writes to those not moved get {left}"
    )
