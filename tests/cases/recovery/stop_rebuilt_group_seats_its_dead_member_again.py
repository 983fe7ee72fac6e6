"""A group that is rebuilt without its dead member gives it a seat again, and that edge panics if it returns."""

# R1, R8, and operations.md: an edge that was declared dead may return, and is shut out. The reseed founds
# each group on two members, but the catalog still lists three. With no spare, the driver adds the dead
# edge to the new groups as a learner. If it starts on its old folder, its log, of another history under
# the same terms, passes for a prefix of the new one, and it applies the new entries to its old state.
# In the control there is a spare.

import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

DEAD = "us-east-3"

with site({"us-east": 4 if CONTROL else 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    names = [f"db{n}" for n in range(8)]
    for name in names:
        s.create(name)
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    assert s.lake("SELECT count(*) FROM jobs") == [[8]]
    time.sleep(3)
    backup = s.back_up()
    for n in range(2, 40):
        for name in names:
            s.rows(name, f"INSERT INTO jobs(id) VALUES ({n})")

    s.kill()
    rest = [name for name in s.named() if name != DEAD]
    s.destroy(*rest)
    s.put_in_store(backup)
    s.start(*rest)
    time.sleep(8)
    for _ in range(4):
        if s.cli("lake", "reseed", "--yes")[0] == 0:
            break
        s.cli("cluster", "declare-dead", DEAD)
        time.sleep(3)
    for name in names:
        s.rows(name, "INSERT INTO jobs(id) VALUES (100)")
    s.cli("status", "--wait", 20)
    print("status:", s.problems()[-1:])

    s.start(DEAD)

    def has_panicked() -> bool:
        return "panicked" in s.log(DEAD)

    for edge in ("us-east-1", "us-east-2") * 2:
        if not until(has_panicked, 10):
            s.stop(edge)
            s.start(edge)
    panic = s.log(DEAD).partition("panicked")[2][:150]
    finish(not panic, f"expected the dead edge to be shut out, got a panic: {panic!r}")
