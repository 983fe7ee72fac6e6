"""A push that its client gave up on is applied twice, if it lands between a longer one's two requests.

Promise: docs/live.md, "A push applies wholly and once" (Y1, P2). This is the known bug KB7.

Cause: crates/sync/src/push.rs, `repeat_check` tests only where a push ends. It doesn't notice that the
cursor has moved since `READ_CURSOR` told the client where to start.
"""

from collections.abc import Callable

from harness import cluster, finish
from streams_kit import CONTROL, Reply, logged_states, phone_on_a_link

with cluster() as c:
    phone, link = phone_on_a_link(c)
    delayed = []
    link.carry = lambda path, body, deliver: (
        delayed.append(deliver) if b"COMMIT" in body else deliver()
    )
    assert phone.run("UPDATE jobs SET state = 'begun' WHERE id = 1", "push")

    def behind_the_delayed_one(path: str, body: bytes, deliver: Callable[[], Reply]) -> Reply:
        if delayed and (CONTROL or b"COMMIT" in body):
            delayed.pop()()
        return deliver()

    link.carry = behind_the_delayed_one
    if phone.run("UPDATE jobs SET state = 'done' WHERE id = 1", "push"):
        assert not (error := phone.run("push")), error
    states = logged_states(c)
    finish(
        states == ["begun", "done"], f"the phone wrote 'begun' and 'done'. The home took {states}"
    )
