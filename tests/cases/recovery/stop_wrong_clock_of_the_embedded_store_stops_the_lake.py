"""If the embedded store's clock is 20 minutes out, no write reaches the lake and every query fails.

This breaks the guarantee that one wrong clock is corrected (R1, P8). The embedded store is a node of the cluster, but
checks each request's signed date against its own wall clock, and answers `RequestTimeTooSkewed`, which lake nodes don't
allow for (crates/store). With `--control` the store's clock is 10 minutes out.
"""

import sys
import time

from harness import cluster, finish, until
from nodes import ask_lake, find
from record_kit import set_clock, wrong_clock

with cluster("--lakes", 2) as c:
    c.publish("crm", 1, "CREATE TABLE t(n)")
    c.create("acme", "crm")
    with wrong_clock(c, find(c, "store")[0], 0):
        c.lake("crm", "SELECT count(*) FROM t")
        set_clock(c.folder, 600 if "--control" in sys.argv else 1200)
        time.sleep(1)
        c.rows("acme", "INSERT INTO t VALUES (1)")
        holds = until(lambda: ask_lake(c, "crm", "SELECT count(*) FROM t")["rows"] == [[1]], 45)
        status = c.cli("status").stdout
        print(status[status.find("Lake:") :])
        finish(holds, f"the lake answers {ask_lake(c, 'crm', 'SELECT count(*) FROM t')}")
