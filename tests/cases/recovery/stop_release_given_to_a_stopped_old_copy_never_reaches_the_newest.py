"""A release that a stopped old copy took never reaches the group once its newest folders are back."""

# The steps of 074bad8's case, which reads only `id`. Here the new column is read.
# With --control, the old folders are never started.

import shutil
import sys
import time
from contextlib import suppress

from guards_kit import attempt
from harness import Failure, finish, until
from known_kit import IDS, JOBS, regions, rows_within
from nodes import back_up, complaints, find, kill, put_back, start, through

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
    with suppress(Failure):  # OUTCOME_UNKNOWN: the groups get it when they answer
        c.publish("field", 2, "ALTER TABLE jobs ADD COLUMN note TEXT;")

    if "--control" not in sys.argv:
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
    assert rows_within(c, "acme", IDS, 30) == [[1], [2]]
    arrived = rows_within(c, "acme", "SELECT note FROM jobs", 120) is not None
    finish(
        arrived,
        f"expected version 2 within 120 s, got {attempt(c, 'acme', 'SELECT note FROM jobs')}, "
        f"and at /schema/2 {attempt(c, 'acme/schema/2', IDS)}",
    )
