"""If a newer row took an id in the time that a reseed stands for, it gets the old row's children."""

# The control's store is never put back.

import time

from harness import finish, now, until
from operator_kit import CONTROL, JOBS, site

MORE = """CREATE TABLE parts(id INTEGER PRIMARY KEY, job REFERENCES jobs, name);"""

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS + MORE)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'open')")
    s.rows("acme", "INSERT INTO parts VALUES (1, 1, 'valve')")
    moment = now()
    s.lake("SELECT 1")
    time.sleep(2)
    backup = s.back_up()
    s.rows("acme", "DELETE FROM parts")
    s.rows("acme", "DELETE FROM jobs")
    s.rows("acme", "INSERT INTO jobs(note) VALUES ('another')")
    s.lake("SELECT 1")
    if not CONTROL:
        s.kill("lake")
        s.put_in_store(backup)
        s.start()
        s.wait_for_problem("put back", 10)
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
        s.settle()

    s.must("db", "restore", "acme", moment, "--only-deleted")
    got = s.rows("acme", "SELECT name FROM parts")
    finish(got == [], f"expected the old job's part to be left out, got {got}")
