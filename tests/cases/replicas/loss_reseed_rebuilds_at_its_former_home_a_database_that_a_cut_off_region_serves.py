"""A reseed rebuilds at its former home a database that a region which is cut off still serves."""

# The store is backed up, and acme then moves to ap-south. That is cut off, the store is put back,
# and ap-south's edges are declared dead. Control: acme moves before the backup.

import time

from harness import finish, now
from leases_kit import CONTROL, create
from nodes import back_up, dev, find, kill, put_back, start
from record_kit import once, regions

with regions("0", "--regions", 3, "--edge-threads", 2) as c:
    create(c, "acme", "eu-west")
    if CONTROL:
        c.manage("POST", "databases/acme/move", {"region": "ap-south"})
    time.sleep(4)
    back_up(find(c, "store"))
    c.manage("POST", "databases/acme/move", {"region": "ap-south"})
    west, south = find(c, "eu-west")[0], find(c, "ap-south")[0]
    assert once(south, "acme", "INSERT INTO jobs VALUES ('after the move')") == []
    time.sleep(4)

    for other in ("lake", "eu-west", "us-east"):
        dev(c, "cut", "ap-south", other)
    kill(find(c, "store"))
    put_back(find(c, "store"))
    start(c, find(c, "store"))
    for edge in find(c, "ap-south"):
        assert any(c.cli("cluster", "declare-dead", edge["name"]).returncode == 0 for _ in range(5))
    c.cli("lake", "reseed", "--yes").check_returncode()

    homes = {it["region"]: it for it in (south, west)}
    writes = {
        region: once(edge, "acme", f"INSERT INTO jobs VALUES ('{region}')", timeout=6) == []
        for region, edge in homes.items()
    }
    if all(writes.values()):
        finish(False, "both regions acknowledged a write")

    kill(find(c, "ap-south"))
    c.cli("cluster", "write-off", "--recover-to", "eu-west", "--switched-off").check_returncode()
    c.rows("acme", "INSERT INTO jobs VALUES ('recovered')")
    rows = c.rows("acme", "SELECT note FROM jobs ORDER BY note")
    in_lake = c.rows(f"acme/at/{now()}", "SELECT note FROM jobs ORDER BY note")
    finish(rows == in_lake, f"after the write-off the home has {rows}, and the lake {in_lake}")
