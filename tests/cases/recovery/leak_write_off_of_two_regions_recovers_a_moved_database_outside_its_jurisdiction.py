"""A write-off recovers a database outside its jurisdiction, if it had just moved in and its former region is lost too.

J1: no edge outside gets a copy by a write-off. acme moves from sa-east into the jurisdiction, and sa-east dies at the hand-over.
eu-west serves acme, and the lake has its writes, but the catalog still names sa-east, since only a source's answer ends a move.
eu-west is then lost as well. `--recover-to us-east,ap-south` rebuilds acme in us-east, although ap-south is inside.

Cause: `WriteOff::deal` in crates/history/src/routes/write_off.rs prefers the catalog's home whenever that is lost, and does not
compare epochs with `last_homes`, as forks and reseeds do.

With --control the move ends before sa-east dies.

The cause that is given here is that of 0.5.0, and has been mended. See
journal/bugs/write-off-mishandles-a-second-lost-region.md.
"""

import time

from harness import finish, until
from leases_kit import CONTROL
from nodes import ask_lake, find, kill
from record_kit import kill_source_at_hand_over, once, regions

BOUND = 'jurisdictions = { eu = ["eu-west", "ap-south"] }'

with regions("200", "--regions", 5, "--lease", "5s", "--edge-threads", 1, "--set", BOUND) as c:
    c.publish("field", 1, "CREATE TABLE jobs(note TEXT)")
    c.manage("PUT", "databases/acme", {"region": "sa-east", "app": "field"})
    c.rows("acme", "INSERT INTO jobs VALUES ('outside')")
    c.lake("field", "SELECT 1")
    if CONTROL:
        c.manage("POST", "databases/acme/move", {"region": "eu-west"})
        kill(find(c, "sa-east"))
    else:
        assert kill_source_at_hand_over(c, "acme", "eu-west", find(c, "us-east")[0])
    inside = find(c, "eu-west")[0]
    assert until(lambda: once(inside, "acme", "INSERT INTO jobs VALUES ('inside')") == [], 30)
    assert until(lambda: ask_lake(c, "field", "SELECT count(*) FROM jobs")["rows"] == [[2]], 30)
    time.sleep(10)
    kill(find(c, "eu-west"))
    for edge in find(c, "sa-east", "eu-west"):
        assert until(lambda: c.cli("cluster", "declare-dead", edge["name"]).returncode == 0, 60)
    done = c.cli("cluster", "write-off", "--recover-to", "us-east,ap-south")
    assert done.returncode == 0, done.stderr
    home, rows = (
        c.manage("GET", "databases/acme")["region"],
        c.rows("acme", "SELECT note FROM jobs"),
    )
    finish(
        home == "ap-south", f"acme took a write in eu-west, and is recovered in {home} with {rows}"
    )
