"""A group on old disks closes time before it is refuted, so a moment lacks a write for good."""

# The lake nodes are down when a write is acknowledged, so the catalog gets the group's mark. All edges
# restart, one region on old folders. That group serves nothing and stops, as it should, and the newest
# folders are put back. With --control, the old folders are never started.

import shutil
import sys
import time

from harness import finish, now, until
from known_kit import IDS, JOBS, regions, rows_within
from nodes import back_up, complaints, find, kill, put_back, start, through

with regions(3) as cluster:
    c = through(cluster, find(cluster, "lake-1")[0])
    c.publish("field", 1, JOBS)
    c.manage("PUT", "databases/acme", {"region": "us-east", "app": "field"})
    c.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    assert c.lake("field", IDS) == [[1]]
    members, lakes = find(c, "us-east"), find(c, "lake-1", "lake-2")
    others = find(c, "eu-west", "ap-south")
    back_up(members)
    kill(lakes)
    through(c, members[0]).rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    moment = now()
    time.sleep(12)

    kill(members + others)
    start(c, lakes)
    for node in members:
        shutil.move(node["dir"], node["dir"] + ".new")
        shutil.move(node["dir"] + ".old", node["dir"])
    if "--control" not in sys.argv:
        start(c, members + others)
        assert until(lambda: "lacks writes that it took" in complaints(c), 40), "not noticed"
        assert rows_within(c, "acme", IDS, 0) is None, "the old copy serves"
        kill(find(c, "us-east"))

    for node in members:
        shutil.move(node["dir"] + ".new", node["dir"] + ".old")
    put_back(members)
    start(c, members + others)
    assert rows_within(c, "acme", IDS, 40) == [[1], [2]]
    assert c.lake("field", IDS) == [[1], [2]]
    times = c.lake("field", "SELECT _time FROM history.jobs WHERE id = 2")
    across, alone = c.lake("field", IDS, moment), c.rows(f"acme/at/{moment}", IDS)
    finish(
        across == alone == [[1], [2]],
        f"row 2 was committed at {times}. At {moment}, expected [[1], [2]], "
        f"got {across} across databases and {alone} from acme",
    )
