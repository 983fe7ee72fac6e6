"""A group's newest folders are refused as "an older copy", if a release reached the old ones."""

# A version is published while the region is down. The region is started on old folders by mistake,
# and stops, as it should. The operator then does what `status` says, and puts the newest ones back.
# With --control, the version is published only after that.

import shutil
import sys
import time
from contextlib import suppress

from harness import Failure, finish, until
from known_kit import IDS, JOBS, regions, rows_within
from nodes import back_up, complaints, find, kill, put_back, start, through

RELEASE = "ALTER TABLE jobs ADD COLUMN note TEXT;"

with regions(3) as cluster:
    c = through(cluster, find(cluster, "us-east-1")[0])
    c.publish("field", 1, JOBS)
    c.manage("PUT", "databases/acme", {"region": "eu-west", "app": "field"})
    c.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    members = find(c, "eu-west")
    back_up(members)
    c.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    assert c.lake("field", IDS) == [[1], [2]]
    kill(members)
    if "--control" not in sys.argv:
        with suppress(Failure):  # OUTCOME_UNKNOWN: the groups get it when they answer
            c.publish("field", 2, RELEASE)

    for node in members:
        shutil.move(node["dir"], node["dir"] + ".new")
        shutil.move(node["dir"] + ".old", node["dir"])
    start(c, members)
    assert until(lambda: "older copy" in complaints(c), 40), "the old copy was not noticed"
    time.sleep(15)

    kill(find(c, "eu-west"))
    for node in members:
        shutil.move(node["dir"] + ".new", node["dir"] + ".old")
    put_back(members)
    start(c, members)
    time.sleep(8)
    read = rows_within(c, "acme", IDS, 15)
    finish(
        read == [[1], [2]],
        f"expected [[1], [2]] from the newest folders, got {read}: {complaints(c).splitlines()[0][:500]}",
    )
