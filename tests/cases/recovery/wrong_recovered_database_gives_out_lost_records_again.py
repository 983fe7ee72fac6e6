"""If a region is lost with the store's newest history, a record that was read before names other rows."""

# P5 and R6: lost moments are refused. A console link or a printed undo command, such as `r4-db42`, must
# not lead to another state. In the control the region keeps its disks.

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    backup = s.back_up()
    for n in (2, 3):
        s.rows("acme", f"INSERT INTO jobs(id) VALUES ({n})")
    acme = s.manage("GET", "databases/acme")
    link = f"acme/at/r{acme['lsn']}-db{acme['id']}"
    assert s.ids(link) == [1, 2, 3]
    time.sleep(3)

    s.destroy("lake", *([] if CONTROL else ["eu-west"]))
    s.put_in_store(backup)
    s.start()
    time.sleep(6)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
    s.rows("acme", "INSERT INTO jobs(id) VALUES (70)")
    s.lake("SELECT 1")
    assert s.lake("SELECT id FROM jobs ORDER BY id") == [[n] for n in s.ids("acme")]
    again = s.ids(link)
    finish(
        again == [1, 2, 3] or "skips record" in again,
        f"expected {link} to give [1, 2, 3] as before, or a refusal, and got {again!r}",
    )
