"""A database that has moved into a jurisdiction is still forked out of it, at an earlier moment, if the node that took the move was killed.

J2 and docs/residency.md: a fork out of a jurisdiction gets CONFLICT, and goes by its source's last home. The
catalog's hint of that home is old until the driver takes up the abandoned move. ac3a488a also asks the lake,
but `fork` in crates/history/src/routes/load.rs passes `check_may_fork` the region of the copied moment, and not
that of the lake's newest record. So for a moment before the move, both sources name the old home. The fork has
only rows that were written outside.

With --control, no node is killed, and the same fork is refused.
"""

import time

import nodes
from erasure_kit import CONTROL, JOBS, SECRET, fetch
from harness import Failure, finish, now, until

FILL = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40)
INSERT INTO jobs(note) SELECT hex(zeroblob(50000)) FROM n"""
WRITE = {"stmt": {"sql": f"REPLACE INTO jobs VALUES (0, '{SECRET}')"}}

with nodes.three_regions("--set", 'jurisdictions = { eu = ["eu-west"] }') as c:
    c.publish("field", 1, JOBS)

    def is_written_inside(db: str) -> bool:
        path, headers = f"/db/{db}/v1/execute", {"Tidewater-Forward": "never"}
        replies = (
            fetch(it["url"], "POST", path, WRITE, None, headers) for it in nodes.find(c, "eu-west")
        )
        return any(status == 200 for status, _ in replies)

    for number, delay in enumerate([0.03, 0.06, 0.015, 0.1, 0.2]):
        db, door = f"acme-{number}", nodes.find(c, "ap-south")[-1]
        c.create(db, "field")
        for _ in range(5):
            c.rows(db, FILL)
        c.rows(db, "INSERT INTO jobs VALUES (0, 'personal')")
        moment = now()
        c.lake("field", "SELECT 1")
        move = nodes.send(door, f"/v1/databases/{db}/move", {"region": "eu-west"})
        if CONTROL:
            assert move.getresponse().status == 200
        else:
            time.sleep(delay)
            nodes.kill([door])
        if until(lambda: is_written_inside(db), 8):
            try:
                c.manage(
                    "POST",
                    f"history/{db}/fork",
                    {"name": "copy", "region": "us-east", "at": moment},
                )
                rows, home = (
                    c.rows("copy", "SELECT note FROM jobs WHERE id = 0"),
                    c.manage("GET", "databases/copy"),
                )
                finish(
                    False,
                    f"a fork in {home['region']} has {rows}, though its source lives in eu-west",
                )
            except Failure as failure:
                assert failure.code == "CONFLICT", failure
        nodes.start(c, [door])
        c.cli("status", "--wait", 20)
    finish(True, "every fork out of the jurisdiction was refused")
