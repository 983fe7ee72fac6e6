"""After a reseed, a narrow restore gives an old row's children to a newer row that took its id."""

# C5. In the time that the reseed stands for, the table was emptied and filled again, with ids that
# SQLite gave out. Its last row happens to be as before, so it is taken to have lived throughout.
# In the control the last row differs.

import sys
import time

from harness import finish, now, until
from operator_kit import CONTROL, JOBS, site

PARTS = "CREATE TABLE parts(id INTEGER PRIMARY KEY, job REFERENCES jobs, name);"
LAST = "sweep" if CONTROL else "lock up"

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS + PARTS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(note) VALUES ('fix pump'), ('lock up')")
    s.rows("acme", "INSERT INTO parts VALUES (1, 1, 'pump valve')")
    moment = now()
    s.lake("SELECT 1")
    time.sleep(2)
    backup = s.back_up()
    s.rows("acme", "DELETE FROM parts")
    s.rows("acme", "DELETE FROM jobs")
    s.rows("acme", f"INSERT INTO jobs(note) VALUES ('paint wall'), ('{LAST}')")
    s.lake("SELECT 1")
    s.kill("lake")
    s.put_in_store(backup)
    s.start()
    s.wait_for_problem("put back", 10)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    s.settle()

    if "--no-update" not in sys.argv:
        s.rows("acme", "UPDATE jobs SET note = 'done' WHERE id = 2")
    s.manage("POST", "history/acme/restore", {"at": moment, "only_deleted": True})
    got = s.rows("acme", "SELECT note, name FROM parts JOIN jobs ON jobs.id = job")
    finish(got == [], f"expected no part on the newer job, got {got}")
