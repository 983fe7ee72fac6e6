"""`POST /v1/lake/write-off` with no `recover_to` deletes the lost databases, and doesn't ask."""

# The command asks first. Without `"yes": true` the call must refuse, so that they can still be
# recovered. With --control that call isn't made.

from harness import Failure, finish
from nodes import find, kill
from ops_kit import JOBS, create, declare_dead, ids, insert, regions, run, settle
from truth_kit import CONTROL

BODY = {"switched_off": True}

with regions(3) as c:
    c.publish("field", 1, JOBS)
    create(c, "acme", "ap-south")
    insert(c, "acme", 1)
    settle(c)
    lost = find(c, "ap-south")
    kill(lost)
    declare_dead(c, lost)

    is_refused, outcome = CONTROL, "was not made"
    if not CONTROL:
        try:
            outcome = f"deleted {c.manage('POST', 'lake/write-off', BODY).get('databases')}"
        except Failure as failure:
            is_refused, outcome = 400 <= failure.status < 500, f"got {failure}"
    run(c, "cluster", "write-off", "--recover-to", "eu-west", "--switched-off")
    got = ids(c, "acme")
    finish(is_refused and got == [1], f"the call {outcome}, and a recovery then gave {got}")
