"""After a release, putting the newest folders back mends one group and stops the region's others."""

# As the case of 074bad8, but it also asks the databases of the other groups. They had no write since
# the backup, so their old copies are vouched for and take the release that waits for them.
# No client writes to an old copy. With --control, the version is published only afterwards.

import shutil
import sys
import time
from contextlib import suppress

from harness import Failure, finish, until
from known_kit import IDS, JOBS, regions, rows_within
from nodes import back_up, complaints, find, kill, put_back, start, through

RELEASE = "ALTER TABLE jobs ADD COLUMN note TEXT;"
NAMES = ["acme", *(f"idle-{n}" for n in range(8))]

with regions(3) as cluster:
    c = through(cluster, find(cluster, "us-east-1")[0])
    c.publish("field", 1, JOBS)
    for name in NAMES:
        c.manage("PUT", f"databases/{name}", {"region": "eu-west", "app": "field"})
    assert c.lake("field", IDS) == []
    members = find(c, "eu-west")
    back_up(members)
    c.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    assert c.lake("field", IDS) == [[1]]
    kill(members)
    if "--control" not in sys.argv:
        with suppress(Failure):  # OUTCOME_UNKNOWN: the groups get it when they answer
            c.publish("field", 2, RELEASE)

    for node in members:
        shutil.move(node["dir"], node["dir"] + ".new")
        shutil.move(node["dir"] + ".old", node["dir"])
    start(c, members)
    assert until(lambda: "newest folders" in complaints(c), 40), "the old copy was not noticed"
    time.sleep(15)

    kill(find(c, "eu-west"))
    for node in members:
        shutil.move(node["dir"] + ".new", node["dir"] + ".old")
    put_back(members)
    start(c, members)
    if "--control" in sys.argv:
        c.publish("field", 2, RELEASE)
    assert rows_within(c, "acme", IDS, 30) == [[1]]
    time.sleep(10)
    refused = [name for name in NAMES if rows_within(c, name, IDS, 1) is None]
    finish(
        not refused,
        f"expected all to serve from the newest folders, but {refused} are refused: "
        + complaints(c).splitlines()[0][:400],
    )
