"""Two drains at once both pass the check for three edges, and then neither ever ends."""

# M3. Of four edges only one can go. In the control the drains run in turn: one ends, and the other
# is refused.

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Failure, finish
from operator_kit import CONTROL, site

with site({"us-east": 4}) as s:
    s.start()
    s.settle()
    time.sleep(3)

    def drain(node: str) -> str:
        try:
            s.call("POST", f"/v1/nodes/{node}/drain", {}, seconds=45)
        except Failure as failure:
            return failure.code or "no end"
        return "drained"

    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        s.send(signal.SIGSTOP, "edge")  # for a moment, so that the two calls meet
        drains = pool.map(drain, ["us-east-3", "us-east-4"])
        time.sleep(0.3)
        s.send(signal.SIGCONT, "edge")
        got = sorted(drains)
    finish(
        got == ["CONFLICT", "drained"],
        f"expected one drain and one refusal, got {got}, and status has the problems {s.problems()}",
    )
