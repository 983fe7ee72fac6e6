"""After a reseed, a lost moment says that a database "did not yet exist", where it had given rows."""

# P5 and R6. recovery.md: if the store was put back, the lost times are refused with PAST_RETENTION
# for "every database". This one was made and deleted since the backup. The control doesn't delete it.

import time

from harness import finish, now, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("other")
    s.lake("SELECT 1")
    time.sleep(3)
    backup = s.back_up()
    time.sleep(2)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    then = f"acme/at/{now()}"
    assert s.ids(then) == [1]
    if not CONTROL:
        s.must("db", "delete", "acme")
    s.lake("SELECT 1")
    time.sleep(3)

    s.stop("lake")
    s.put_in_store(backup)
    s.start()
    s.wait_for_problem("has stopped")
    assert until(lambda: s.cli("lake", "reseed")[0] == 0, 60)
    s.settle()
    got = s.ids(then)
    finish(
        got == [1] or "PAST_RETENTION" in str(got), f"expected [1] or PAST_RETENTION, got {got!r}"
    )
