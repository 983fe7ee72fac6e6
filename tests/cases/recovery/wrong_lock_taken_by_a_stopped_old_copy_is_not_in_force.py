"""A lock that returned while a group was stopped is not in force once its newest folders are back."""

# P7. With --control, the lock is published after the newest folders are back.

import shutil
import sys
import time

from guards_kit import attempt
from harness import Failure, finish, until
from known_kit import regions, rows_within
from nodes import back_up, complaints, find, kill, put_back, start, through

with regions(3) as cluster:
    c = through(cluster, find(cluster, "us-east-1")[0])

    def lock() -> None:
        c.manage("PUT", "apps/field/versions/2", {"sql": "", "locked": True})

    c.publish("field", 1, "CREATE TABLE jobs(hours INTEGER);")
    c.manage("PUT", "databases/acme", {"region": "eu-west", "app": "field"})
    members = find(c, "eu-west")
    back_up(members)
    c.rows("acme", "INSERT INTO jobs VALUES (1)")
    assert c.lake("field", "SELECT hours FROM jobs") == [[1]]
    kill(members)
    for node in members:
        shutil.move(node["dir"], node["dir"] + ".new")
        shutil.move(node["dir"] + ".old", node["dir"])
    start(c, members)
    assert until(lambda: "older copy" in complaints(c), 40), "the old copy was not noticed"
    time.sleep(5)
    if "--control" not in sys.argv:
        try:
            lock()
        except Failure as failure:
            finish(True, f"the lock did not return: {failure}")

    kill(find(c, "eu-west"))
    for node in members:
        shutil.move(node["dir"] + ".new", node["dir"] + ".old")
    put_back(members)
    start(c, members)
    assert rows_within(c, "acme", "SELECT hours FROM jobs", 30) == [[1]]
    if "--control" in sys.argv:
        lock()
    time.sleep(15)
    got = attempt(c, "acme", "INSERT INTO jobs VALUES ('soon') RETURNING hours")
    finish(isinstance(got, Failure), f"the lock had returned, and an ill-typed write gave {got}")
