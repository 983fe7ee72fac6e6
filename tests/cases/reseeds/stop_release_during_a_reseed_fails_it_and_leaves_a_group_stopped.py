"""A release that is published while a put-back store is reseeded fails the reseed, and leaves a group stopped.

R2, E2 and the brief's 200 schema changes an hour. Homes serve and take releases while the store is behind,
and the manual doesn't ask for a freeze. With no fault at all, the reseed holds its first group stopped for
half a minute, and then fails with "the lake did not take every database's fate". That group's databases stay
UNAVAILABLE until an operator runs it again.

Cause: `survey` in crates/history/src/reseed/mod.rs gives the lake the catalog's versions only once, and no
group ships any until it has been reseeded. A database that upgrades after the survey gets a reseed's record
with a version that the lake lacks, so `append` never sees it taken.

With --control, the releases stop just before the reseed.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import finish
from operator_kit import CONTROL, JOBS, writers
from operators_kit import put_bucket_back, quiet, started

NAMES = [f"db-{n}" for n in range(18)]

with started({"us-east": 3}) as s:
    stop = threading.Event()

    def release() -> None:
        for version in itertools.count(2):
            if stop.wait(0.02):
                return
            s.publish(version, f"UPDATE jobs SET note = 'v{version}' WHERE id = 1;")

    s.publish(1, JOBS)
    for name in NAMES:
        s.create(name)
    quiet(s)
    backup = s.back_up()
    with writers(s, NAMES, s.named("edge"), 0.1), ThreadPoolExecutor() as pool:
        quiet(s)
        put_bucket_back(s, backup)
        s.door = "us-east-1"
        assert s.wait_for_problem("put back")
        releases = pool.submit(release)
        time.sleep(1)
        if CONTROL:
            stop.set()
            releases.result()
        began = time.monotonic()
        code, said = s.cli("lake", "reseed", "--yes")
        took = time.monotonic() - began
        stop.set()
        releases.result()
    down = [name for name in NAMES if isinstance(s.ids(name, 0), str)]
    finish(
        code == 0 and not down,
        f"after {took:.0f} s the reseed said {said.splitlines()[-1]!r}. Unavailable: {down}",
    )
