"""After a reseed, a narrow restore gives old children to a newer row, if the counter was reset."""

# C5. In the time that the reseed stands for, the table was emptied, its AUTOINCREMENT counter was
# reset, and it was filled again. The control leaves the counter alone.

import time

from harness import finish, now, until
from operator_kit import CONTROL, site

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, note);
CREATE TABLE parts(id INTEGER PRIMARY KEY, job REFERENCES jobs, name);"""

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, SCHEMA)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(note) VALUES ('fix pump')")
    s.rows("acme", "INSERT INTO parts VALUES (1, 1, 'pump valve')")
    moment = now()
    s.lake("SELECT 1")
    time.sleep(2)
    backup = s.back_up()
    s.rows("acme", "DELETE FROM parts")
    s.rows("acme", "DELETE FROM jobs")
    if not CONTROL:
        s.rows("acme", "DELETE FROM sqlite_sequence")
    s.rows("acme", "INSERT INTO jobs(note) VALUES ('paint wall')")
    s.lake("SELECT 1")
    s.kill("lake")
    s.put_in_store(backup)
    s.start()
    s.wait_for_problem("put back", 10)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    s.settle()

    s.manage("POST", "history/acme/restore", {"at": moment, "only_deleted": True})
    got = s.rows(
        "acme", "SELECT name FROM parts JOIN jobs ON jobs.id = job AND note = 'paint wall'"
    )
    finish(got == [], f"expected no part on the newer job, got {got}")
