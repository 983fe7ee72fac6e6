"""The refusal to reseed a backup from a newer, empty catalog is skipped after a restart of every node."""

# R8, U1. A catalog that waits to be vouched for was judged by its position alone. The new cluster has made a few
# more management calls than the backup's, so it passed for the backup's own. The control makes none of them.

import time

from harness import finish, now
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    for name in ("acme", "gone", "other1", "other2"):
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
    s.publish(1, JOBS)
    for n in range(0 if CONTROL else 20):
        s.publish(n + 2, f"ALTER TABLE jobs ADD COLUMN c{n};")
    time.sleep(3)
    s.stop()
    s.put_in_store(backup)
    s.start()
    assert s.wait_for_problem("has stopped")
    for _ in range(30):
        code, said = s.cli("lake", "reseed", "--yes")
        if "empty the edges' folders" in said:
            finish(True, "the reseed is refused")
        if code == 0 or "could not be recovered" in said:
            break
        time.sleep(1)
    deletes = s.manage("GET", "audit?action=delete")["entries"]
    got = [s.ids("acme", 1), s.ids(f"gone/at/{then}", 1), len(deletes)]
    finish(
        got == [[1], [1], 1],
        f"expected a refusal or [[1], [1], 1], got {got} after {said.splitlines()[-1]!r}; "
        f"status: {s.problems()}",
    )
