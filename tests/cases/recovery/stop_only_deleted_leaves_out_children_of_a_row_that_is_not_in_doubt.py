"""After a reseed, a narrow restore doubts a row whose id can't have been reused, once the rows above it are updated."""

# C5, and support.md: it is left out "unless its id can't have been given out again". Job 2 was the
# same on both sides of the reseed, so no newer row can have taken id 1. The control doesn't update
# job 2 afterwards.

import time

from harness import Failure, finish, now, until
from operator_kit import CONTROL, JOBS, site

PARTS = "CREATE TABLE parts(id INTEGER PRIMARY KEY, job REFERENCES jobs, name);"

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS + PARTS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'open'), (2, 'open')")
    s.rows("acme", "INSERT INTO parts VALUES (1, 1, 'valve')")
    moment = now()
    s.lake("SELECT 1")
    time.sleep(2)
    backup = s.back_up()
    s.rows("acme", "UPDATE jobs SET note = 'done' WHERE id = 1")
    s.lake("SELECT 1")
    s.kill("lake")
    s.put_in_store(backup)
    s.start()
    s.wait_for_problem("put back", 10)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    s.settle()

    if not CONTROL:
        s.rows("acme", "UPDATE jobs SET note = 'done' WHERE id = 2")
    got: list[object] = []
    for narrow in ({"only_deleted": True}, {"table": "parts"}):
        s.rows("acme", "DELETE FROM parts")
        try:
            s.manage("POST", "history/acme/restore", {"at": moment} | narrow)
            got.append(s.rows("acme", "SELECT name FROM parts"))
        except Failure as failure:
            got.append(str(failure))
    finish(got == [[["valve"]]] * 2, f"expected the part 'valve' back both times, got {got}")
