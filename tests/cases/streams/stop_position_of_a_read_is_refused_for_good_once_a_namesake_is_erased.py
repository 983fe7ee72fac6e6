"""If an earlier database of its name was erased, a database's own LSNs are refused as cursors for good.

The earlier one ended at record 2, and the cursor is past 20. A server that reads its rows, and listens
after the LSN in that reply's `Tidewater-Position`, is told to reload each time. Tidewater 0.4.0 serves it.

Promise F1. In the control, the earlier database is only deleted.
"""

from harness import Failure, cluster, finish
from streams_kit import CONTROL, database_events, last_lsn

with cluster("--auth") as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    if CONTROL:
        c.manage("DELETE", "databases/acme")
    else:
        c.cli("db", "erase", "acme", "--yes").check_returncode()
    c.create("acme", "field")
    for _ in range(20):
        c.rows("acme", "INSERT INTO jobs DEFAULT VALUES")
    refusals = list[str]()
    for _ in range(3):
        read_at = last_lsn(c, "acme")
        c.rows("acme", "INSERT INTO jobs DEFAULT VALUES")
        try:
            assert len(database_events(c, "acme", read_at)) == 1
        except Failure as failure:
            refusals.append(str(failure))
    finish(not refusals, f"{len(refusals)} of 3 fresh positions were refused: {refusals[-1:]}")
