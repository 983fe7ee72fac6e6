"""A database that moves and is deleted while a reseed runs stays in the lake's live tables for good."""

# P1, H3, H8, R6. Groups are reseeded one by one. One that is done may move a database into one that
# isn't. If it is deleted there, that group's reseed knows it neither as held nor as homeless, since
# `owners` and `in_lake` are from the start (history/src/reseed/group.rs, `reseed_group`). So its
# buffered adoption and delete are voided. In the control both come after the reseed.

import time

from harness import Failure, finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    first, last = "ap-south", "us-east"  # groups 2 to 7, and 14 to 19
    s.create("acme", first)
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    backup = s.back_up()
    s.create("other", first)
    s.lake("SELECT 1")
    time.sleep(3)
    s.destroy("lake")
    s.put_in_store(backup)
    s.start()
    time.sleep(5)

    def has_moved() -> bool:
        try:
            return bool(s.call("POST", "/v1/databases/acme/move", {"region": last}))
        except Failure:
            return False

    reseed = s.launch("lake", "reseed", "--yes")

    def is_half_done() -> bool:
        """A reseed that meets a change of leader is refused, and says to try again."""
        global reseed
        if reseed.poll():
            said = reseed.communicate()[0]
            assert "try again" in said and "has begun" not in said, said
            reseed = s.launch("lake", "reseed", "--yes")
        return any("group 8 has stopped" in s.log(n) for n in s.named("edge"))

    assert until(is_half_done, 60)
    if CONTROL:
        reseed.wait(120)
    assert until(has_moved, 60)
    s.manage("DELETE", "databases/acme")
    assert reseed.wait(120) == 0, reseed.communicate()[0]
    print("status:", s.cli("status", "--wait", 30)[1].splitlines()[-1])
    print("a second reseed:", s.cli("lake", "reseed", "--yes")[1].splitlines()[-1])
    time.sleep(3)
    got = s.lake("SELECT _db, id FROM jobs")
    finish(got == [], f"expected no live rows of a deleted database, got {got}")
