"""A push that is made while a pull is downloading is applied again, and undoes a later write.

Promise: docs/live.md, "A push applies wholly and once, and the last to write a column wins" (Y1, P2).
Nothing fails or is given up here, and every call succeeds. The app only pulls in the background.

Cause: the pull's pages are from before the push, so they have the older cursor. The client then takes
the pushed change for unpushed, replays it under its next `pull_gen`, and pushes it again. In
crates/sync/src/push.rs, `repeat_check` compares `(pull_gen, change_id)`, so it lets any push of a later
generation through, though the home's cursor has moved since the pages that began that generation.
"""

import threading
from collections.abc import Callable

from harness import cluster, finish
from streams_kit import CONTROL, Reply, logged_states, phone_on_a_link

with cluster() as c:
    phone, link = phone_on_a_link(c)
    assert not phone.run("UPDATE jobs SET state = 'done' WHERE id = 1")
    c.rows("acme", "UPDATE jobs SET state = 'news to pull' WHERE id = 2")

    has_left, arrives = threading.Event(), threading.Event()

    def with_slow_downloads(path: str, body: bytes, deliver: Callable[[], Reply]) -> Reply:
        reply = deliver()
        if path.endswith("pull-updates"):
            has_left.set()
            arrives.wait(3)
        return reply

    link.carry = with_slow_downloads
    phone.run("begin pull")
    assert has_left.wait(60)
    if CONTROL:
        assert not phone.run("end pull")
    refusal = phone.run("push")
    arrives.set()
    phone.run("end pull")
    if refusal:
        assert not (error := phone.run("push")), error
    assert logged_states(c) == ["done"]

    c.rows("acme", "UPDATE jobs SET state = 'invoiced' WHERE id = 1")
    error = phone.run("push")
    states = logged_states(c)
    finish(
        states == ["done", "invoiced"],
        f"the phone wrote 'done' once, and the office then 'invoiced'. The home took {states}. {error}",
    )
