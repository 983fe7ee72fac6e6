"""A cluster whose other two edges were taken out of the configuration starts, and keeps writes on one machine."""

# P1 and S1. A founder's log says "start these, or take them out of the configuration". `init`, a drain and an
# evacuation all refuse to leave fewer than three edges.
# The control keeps all three edges.

import time

from harness import Failure, finish
from operator_kit import CONTROL, site

with site({"us-east": 3}) as s:
    gone = [] if CONTROL else ['"us-east-2"', '"us-east-3"']
    head, *nodes = s.file.read_text().split("[[node]]")
    kept = [node for node in nodes if not any(name in node for name in gone)]
    s.file.write_text("[[node]]".join([head, *kept]))
    s.read()
    s.start()
    s.cli("status", "--wait", 15)
    try:
        group = s.manage("PUT", "databases/acme", {"region": "us-east"})["group"]
        s.rows("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY)", 5)
    except Failure as failure:
        finish(not CONTROL, f"it takes no write: {failure}")
    time.sleep(3)
    said = s.cli("status")[1].splitlines()[-1]
    members = next(it["members"] for it in s.status()["groups"] if it["id"] == group)

    s.kill("store", "lake")
    s.door = "us-east-1"
    s.rows("acme", "INSERT INTO jobs VALUES (1)")
    s.destroy("us-east-1")
    s.start()
    s.door = "lake-1"
    if s.cli("status", "--wait", 20)[0]:
        s.cli("lake", "reseed", "--yes")
    got = s.ids("acme", 30)
    finish(
        got == [1],
        f"the group's members were {members} and `status` said {said!r}; after the loss of one "
        f"disk, expected the acknowledged row [1], got {got}",
    )
