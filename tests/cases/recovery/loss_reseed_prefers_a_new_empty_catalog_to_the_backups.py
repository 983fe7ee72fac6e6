"""If the nodes start before the backup is in the bucket, a reseed drops the backup's catalog."""

# R6, R8 and U1. The empty nodes found a new catalog and lake, and a deployment publishes the app again.
# That catalog won as the later one. The audit trail and deleted databases were lost, and the app's
# databases never came back. The reseed must restore everything, or refuse with advice that does.

import time

from harness import finish, now
from operator_kit import JOBS, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    for name in ("acme", "gone"):
        s.create(name)
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    for n in range(8):
        s.create(f"other{n}")
    then = now()
    s.manage("DELETE", "databases/gone")
    s.lake("SELECT 1")
    time.sleep(3)
    backup = s.back_up()

    s.destroy()
    s.start()
    s.settle()
    s.publish(1, JOBS)
    time.sleep(3)
    s.kill("lake")
    s.put_in_store(backup)

    def is_refused() -> bool:
        s.start()
        assert s.wait_for_problem("has stopped")
        for _ in range(30):
            code, said = s.cli("lake", "reseed", "--yes")
            if code == 0 or "empty the edges' folders" in said:
                return code != 0
            time.sleep(1)
        finish(False, f"the reseed neither ends nor is refused: {said.splitlines()[-1]}")

    # The second time, the catalog waits to be vouched for and can't be read.
    for stop in (s.stop, lambda: s.destroy("edge", "lake"), s.stop):
        if not is_refused():
            break
        stop()

    s.settle()
    deletes = s.manage("GET", "audit?action=delete")["entries"]
    got = [s.ids("acme"), s.lake("SELECT id FROM jobs"), s.ids(f"gone/at/{then}"), len(deletes)]
    finish(
        got == [[1], [[1]], [1], 1],
        f"expected acme's row at its home and in the lake, the deleted database's past "
        f"and 1 audited delete, got {got}",
    )
