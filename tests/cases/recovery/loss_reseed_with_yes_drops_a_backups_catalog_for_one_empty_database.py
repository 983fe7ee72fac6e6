"""One empty database on the cluster that started afresh turns the refusal off for `lake reseed --yes`."""

# R8 and U1. The manual also tells operators to pass --yes for other reasons. Nothing that the command prints names the loss.
# The control makes no database.

import time

from harness import finish, now
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    for name in ("acme", "gone"):
        s.create(name)
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    then = now()
    s.manage("DELETE", "databases/gone")
    s.lake("SELECT 1")
    time.sleep(3)
    backup = s.back_up()

    s.destroy()
    s.start()
    s.settle()
    if not CONTROL:
        s.manage("PUT", "databases/smoke-test", {"region": "us-east"})
    time.sleep(3)
    s.kill("lake")
    s.put_in_store(backup)
    s.start()
    assert s.wait_for_problem("has stopped")
    for _ in range(30):
        code, said = s.cli("lake", "reseed", "--yes")
        if "empty the edges' folders" in said:
            finish(True, "the reseed is refused")
        if code == 0:
            break
        time.sleep(1)
    s.settle()
    got = [s.ids(f"gone/at/{then}"), len(s.manage("GET", "audit?action=delete")["entries"])]
    finish(
        got == [[1], 1],
        f"expected a refusal, or the deleted database's past and 1 audited delete, got {got}; "
        f"the reseed exits {code}, and mentions the audit trail: {'audit' in said}",
    )
