"""A large restore that a nearly full buffer refuses gets CONFLICT, "the home stopped answering"."""

# E2: every error has a true cause. The home answers each of the four tries, and says that a buffer is
# nearly full. The restore takes that for a lost reply, and ends with a false cause and a code that says
# not to send it again. The store here refuses puts and serves reads. In the control nothing fills the buffer.

import sys
import time
from typing import Any

from disks_kit import S3
from harness import Failure, call, cluster, finish

ROWS = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {}) "
FILL = ROWS + "INSERT INTO t SELECT randomblob(1000) FROM n"


def refuse_puts(request: Any) -> bool:
    if request.command != "PUT":
        return False
    request.refuse(403, "AccessDenied")
    return True


store = S3()
with cluster("--buffer", "8MiB", "--lakes", 1, *store.flags()) as c:
    for db in ("acme", "busy"):
        c.create(db)
        c.rows(db, "CREATE TABLE t(x)")
    for _ in range(3):
        c.rows("acme", FILL.format(1000))
    before = f"r{c.manage('GET', 'databases/acme')['lsn']}"
    c.rows("acme", "DELETE FROM t")
    time.sleep(5)

    if "--control" not in sys.argv:
        store.meddle = refuse_puts
        try:
            while True:
                c.rows("busy", FILL.format(100))
        except Failure as failure:
            assert failure.code == "BUFFER_FULL", failure
    try:
        call("POST", f"{c.url}/v1/history/acme/restore", {"at": before}, None)
        finish(True, "it was restored")
    except Failure as failure:
        answers = c.rows("acme", "SELECT count(*) FROM t", patience=0)
        is_true = failure.code != "CONFLICT" and "stopped answering" not in failure.message
        finish(is_true, f"{failure}; the home answers {answers}")
