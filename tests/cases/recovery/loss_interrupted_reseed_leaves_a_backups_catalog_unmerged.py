"""A reseed that dies once it has replaced a backup's catalog loses that catalog's audit trail."""

# R8 and U1. The cluster started afresh, and made a database, before the backup was put in. The reseed's node is
# killed as soon as the catalog has rejoined. The next reseed must keep both histories, without `--yes`.

import time

from harness import finish, now, until
from operator_kit import JOBS, site

with site({"us-east": 3}) as s:

    def make_and_delete(name: str) -> str:
        s.manage("PUT", f"databases/{name}", {"region": "us-east"})
        s.rows(name, JOBS)
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")
        then = now()
        s.manage("DELETE", f"databases/{name}")
        return then

    def count_stops() -> int:
        words = "the catalog has stopped while it is reseeded"
        return sum(s.log(name).count(words) for name in s.named("edge"))

    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    then = make_and_delete("gone")
    s.lake("SELECT 1")
    time.sleep(3)
    backup = s.back_up()

    s.destroy()
    s.start()
    s.settle()
    make_and_delete("smoke-test")
    s.manage("PUT", "databases/new", {"region": "us-east"})
    s.rows("new", JOBS)
    s.rows("new", "INSERT INTO jobs(id) VALUES (2)")
    time.sleep(3)
    s.kill("lake")
    s.put_in_store(backup)
    s.start()
    assert s.wait_for_problem("has stopped")

    reseed = s.launch("lake", "reseed", "--yes")
    assert until(count_stops, 30), reseed.communicate()
    until(lambda: s.cli("db", "list", door="us-east-1")[0] == 0, 30)
    s.kill("lake")
    reseed.kill()
    reseed.communicate()
    s.start()
    assert until(lambda: s.cli("lake", "reseed")[0] == 0, 60), s.cli("lake", "reseed")
    s.settle()
    deletes = sorted(it["db"] for it in s.manage("GET", "audit?action=delete")["entries"])
    got = [s.ids("acme"), s.ids("new"), s.ids(f"gone/at/{then}"), deletes]
    wanted = [[1], [2], [1], ["gone", "smoke-test"]]
    finish(got == wanted, f"expected {wanted}, got {got}")
