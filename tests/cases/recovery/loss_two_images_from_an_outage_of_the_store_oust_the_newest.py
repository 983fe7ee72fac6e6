"""Two members that are put back to a time when the store was down erase the third's later writes."""

# A lake node vouches from memory while the store is down, so that history never ships. Its majority
# then beat a later one of which the lake had not heard either. The group must wait for an operator.

import shutil
import time
from pathlib import Path

from harness import Failure, cluster, finish, until
from nodes import complaints, find, kill, put_back, start

with cluster("--lakes", 1) as c:

    def stop_and_copy(suffix: str) -> None:
        kill(find(c, "edge"))
        for node in edges:
            shutil.copytree(node["dir"], node["dir"] + suffix)
            Path(node["dir"] + suffix, "origin").unlink(missing_ok=True)

    def read() -> object:
        try:
            return c.rows("acme", "SELECT count(*) FROM t", patience=0)
        except Failure:
            return None

    edges = find(c, "edge")
    c.create("acme")
    c.rows("acme", "CREATE TABLE t(n)")
    time.sleep(3)
    kill(find(c, "store"))
    stop_and_copy(".old")
    start(c, edges)
    c.rows("acme", "SELECT * FROM t")
    time.sleep(1)
    stop_and_copy(".lost")
    put_back(edges)
    start(c, edges)
    c.rows("acme", "INSERT INTO t VALUES (1)")
    kill(find(c, "edge"))
    for node in edges[:2]:
        shutil.move(node["dir"] + ".lost", node["dir"] + ".old")
    put_back(edges[:2])
    start(c, find(c, "store") + edges)
    if until(lambda: read() == [[0]], 10):
        finish(False, "the group serves without the write, which its third member had")
    if "another history" not in complaints(c):
        finish(False, f"status names no dispute: {complaints(c)}")
    finish(True, "the group waits for an operator")
