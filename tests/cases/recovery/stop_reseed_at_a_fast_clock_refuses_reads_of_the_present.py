"""A lake node with a fast clock rebuilds a region, and the present then counts as lost."""

# In the control the clock is right.

from admitted_kit import IS_CONTROL
from harness import finish, now
from nodes import find
from ops_kit import (
    JOBS,
    create,
    empty,
    ids,
    insert,
    regions,
    run,
    settle,
    start_together,
    wait_for_problem,
)
from record_kit import wrong_clock

with regions(2, "--lakes", 1) as c:
    c.publish("field", 1, JOBS)
    create(c, "acme", "eu-west")
    insert(c, "acme", 1)
    settle(c)
    with wrong_clock(c, find(c, "lake")[0], 0 if IS_CONTROL else 600):
        empty(edges := find(c, "eu-west"))
        start_together(c, edges)
        wait_for_problem(c, "eu-west")
        code, said = run(c, "lake", "reseed", "--yes")
        assert code == 0, said
        insert(c, "acme", 2)
        got = ids(c, f"acme/at/{now()}")
        finish(got == [1, 2], f"expected [1, 2], got {got}")
