"""While a lake node's clock is a minute slow, a fork or an import that takes seconds is given up."""

# Its claim on the name seems to have run out. In the control the clock is right.

import sys
import time

from harness import Failure, call, cluster, finish
from nodes import find
from record_kit import wrong_clock

with cluster("--lakes", 1) as c:
    with wrong_clock(c, find(c, "lake-1")[0], 0 if "--control" in sys.argv else -60):
        begun = c.manage("POST", "history/copy/import", {"region": c.region})
        time.sleep(12)
        try:
            call("PUT", f"{c.url}/v1/history/copy/import/{begun['id']}", {}, c.token)
        except Failure as failure:
            finish(False, f"the import was given up: {failure}")
        finish(True, "it was imported")
