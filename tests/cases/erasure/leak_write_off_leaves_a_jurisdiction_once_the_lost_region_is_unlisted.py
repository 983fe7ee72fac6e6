"""A write-off recovers a jurisdiction's databases outside it, if their lost region was first taken out of the file.

J1: no edge outside gets a copy by a write-off. This is half of KB22, which docs/residency.md lists as a
limit. The jurisdiction is still in the file, with its other region. `record_jurisdictions` in
crates/control/src/residency.rs forgets that the lost region was in it, though that still has groups with
databases, so `destinations` lets `close_lost_groups` send them anywhere.

With --control, the file is left as it was.
"""

import time

from harness import Failure, finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "eu-north": 3}) as s:
    s.edit("keys =", 'lease = "10s"\njurisdictions = { eu = ["eu-west", "eu-north"] }\nkeys =')
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'personal')")
    s.lake("SELECT 1")

    s.destroy("eu-west")
    for name in s.named("eu-west"):
        assert until(lambda: s.cli("cluster", "declare-dead", name)[0] == 0, 60)
    if not CONTROL:
        s.edit('["eu-west", "eu-north"]', '["eu-north"]')
    time.sleep(15)

    def is_decided() -> bool:
        code, said = s.cli("cluster", "write-off", "--recover-to", "us-east", "--switched-off")
        return code == 0 or "jurisdiction" in said

    assert until(is_decided, 60)
    try:
        region = s.call("GET", "/v1/databases/acme")["region"]
    except Failure as failure:
        finish(True, f"the write-off was refused, and acme gets {failure.code}")
    finish(
        region != "us-east",
        f"acme is now in {region}, with {s.rows('acme', 'SELECT note FROM jobs')}",
    )
