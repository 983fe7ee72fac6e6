"""A GET of `/ready?stop` every 10 s, with no token, keeps the edge's peers from ever being told that they may stop.

A probe that was harmless under 0.4.0, or anyone who reaches the clients' port, now hangs the manual's
rolling update. `status` reports no problem.

Promise: X2 and the update in docs/operations.md. The manual says to ask only a node that you mean to stop,
but not that callers with no token can take that reservation, and renew it without end.

Cause: `check_safe_to_stop` in crates/control/src/stopping.rs reserves on a route that checks no token.

With --control, the probe asks for `/ready`.
"""

import threading
import time

from harness import finish, until
from operator_kit import CONTROL
from operators_kit import started

with started({"us-east": 3}) as s:

    def get_without_token(edge: str, path: str) -> int:
        connection = s.connect(edge, 10)
        connection.request("GET", path)
        status = connection.getresponse().status
        connection.close()
        return status

    stop = threading.Event()

    def poll() -> None:
        while get_without_token("us-east-1", "/ready" if CONTROL else "/ready?stop"):
            if stop.wait(10):
                return

    threading.Thread(target=poll, daemon=True).start()
    time.sleep(2)
    may_stop = until(
        lambda: time.sleep(1) or get_without_token("us-east-2", "/ready?stop") == 200, 45
    )
    problems = s.problems()
    stop.set()

finish(
    may_stop,
    f"us-east-2 {'may stop' if may_stop else 'was refused for 45 s'}; status reports {problems}",
)
