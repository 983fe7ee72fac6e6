"""After a restore from one backup, a newer backup is put in: the reseed drops its catalog in silence."""

# R8, U1. The later catalog wins, as it lists some of the backup's databases and so is no newcomer.
# The control restores the newer backup alone.

import time

from harness import finish, now, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.lake("SELECT 1")
    time.sleep(3)
    older = s.back_up("older")
    s.create("gone")
    s.rows("gone", "INSERT INTO jobs(id) VALUES (1)")
    then = now()
    s.manage("DELETE", "databases/gone")
    s.lake("SELECT 1")
    time.sleep(3)
    newer = s.back_up("newer")

    s.destroy()
    for backup in [newer] if CONTROL else [older, newer]:
        s.kill("lake")
        s.put_in_store(backup)
        s.start()
        assert s.wait_for_problem("has stopped")
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
        s.settle()
        time.sleep(3)
    got = [s.ids(f"gone/at/{then}"), len(s.manage("GET", "audit?action=delete")["entries"])]
    finish(got == [[1], 1], f"expected the deleted database's past and 1 audited delete, got {got}")
