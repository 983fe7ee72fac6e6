"""When an edge is killed behind the shipped balancer, one `execute` of `@libsql/client` in a browser is applied twice, and reports success.

P1, P3, T1, and deploy/haproxy.cfg's own rule that a request goes to another edge only if it never reached the first. docs/security.md lets
pages of any origin call /db/. When the edge dies after the commit, HAProxy doesn't send its 502 `OUTCOME_UNKNOWN`, but HTTP/2's REFUSED_STREAM,
which means "not processed", so Chromium sends the POST again by itself (NET_LOG=FILE shows both).
Neither the page nor the library repeats anything, or hears of it.
With --control, the edges are stopped cleanly.
"""

import signal
import time

from balancer_kit import balanced
from harness import finish
from operator_kit import CONTROL
from writing_page_kit import doubled, writing_page

with balanced() as b:
    s = b.site
    with writing_page(s, b.port) as told:
        for stops in range(1, 5 if CONTROL else 25):
            time.sleep(3)
            s.stop(f"us-east-{stops % 3 + 1}", by=signal.SIGTERM if CONTROL else signal.SIGKILL)
            s.start()
            s.settle()
            if doubled(s):
                break
    twice = {note: told[note] for note in doubled(s)}
    finish(
        not twice,
        f"after {stops} stops, {len(twice)} of {len(told)} inserts are there twice. The page was told: {twice}",
    )
