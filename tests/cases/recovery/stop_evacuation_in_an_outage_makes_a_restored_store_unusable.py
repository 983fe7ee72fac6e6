"""After an evacuation during the store's outage, the store's backup can never be reseeded."""

# R6, R8, M2. operations.md: "during an outage of the store [an evacuation] moves everything and then
# waits". Its emptied groups have then logged their retirement, and wait for the lake. If the store comes
# back from a backup, the reseed must stop each of them, and a retired group never stops
# (edge/src/leader/rifts.rs, `stop`). So the reseed fails for ever, and the lake never takes another
# write from the groups after it. The control evacuates after the reseed.

import time

from harness import finish, now, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.lake("SELECT 1")
    backup = s.back_up()
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    time.sleep(3)

    s.destroy("store")
    if not CONTROL:
        evacuation = s.launch("region", "evacuate", "eu-west")
        assert until(lambda: s.manage("GET", "databases/acme")["region"] == "us-east", 60)
        time.sleep(5)
        evacuation.kill()
    s.stop("lake")
    s.put_in_store(backup)
    s.start()
    time.sleep(5)
    for _ in range(4):
        code, said = s.cli("lake", "reseed", "--yes")
        if code == 0:
            s.must("region", "evacuate", "eu-west")
            break
    got = s.ids(f"acme/at/{now()}", 0)
    finish(
        code == 0 and got == [1],
        f"expected a reseed to give the lake [1], got {got!r}; it said {said.splitlines()[-1]!r}",
    )
