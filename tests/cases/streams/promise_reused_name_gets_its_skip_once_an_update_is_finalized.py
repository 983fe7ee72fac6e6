"""A database that took a used name before an update never takes its namesake's cursor, and skips once it is finalized.

The ids that its listeners hold are taken throughout, and an open stream crosses the skip.
"""

import os

from harness import Cluster, Failure, cluster, finish, until
from nodes import find, kill, start
from streams_kit import events, last_lsn


def refusal(c: Cluster, db: str, after: object) -> str | None:
    try:
        next(events(c.url, f"/db/{db}/changes", str(after)))
    except Failure as failure:
        return str(failure.code)
    return None


def add_jobs(c: Cluster, db: str, count: int) -> None:
    for _ in range(count):
        c.rows(db, "INSERT INTO jobs DEFAULT VALUES")


os.environ["TIDEWATER_SPEAKS"] = "3-3"
with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    for db in ("acme", "fresh"):
        c.create(db, "field")
        add_jobs(c, db, 6)
    c.manage("DELETE", "databases/acme")
    c.create("acme", "field")
    add_jobs(c, "acme", 3)
    _, held, _ = next(events(c.url, "/db/acme/changes"))
    assert held == f"4-db{c.manage('GET', 'databases/acme')['id']}", held
    assert refusal(c, "acme", 3) == "PAST_RETENTION"

    del os.environ["TIDEWATER_SPEAKS"]
    everything = find(c, "edge", "lake", "store")
    kill(everything)
    start(c, everything)
    c.cli("status", "--wait", 60)
    stream = events(c.url, "/db/acme/changes", held)
    add_jobs(c, "acme", 1)
    assert next(stream)[1] == held.replace("4-", "5-")

    c.cli("cluster", "finalize").check_returncode()
    _, given, skip = next(stream)
    assert (given, skip["after"], skip["changes"]) == (str(skip["lsn"]), 5, []), skip
    assert last_lsn(c, "acme") == skip["lsn"] > 8 and last_lsn(c, "fresh") == 7
    add_jobs(c, "acme", 1)
    assert next(stream)[1] == str(skip["lsn"] + 1)
    assert [refusal(c, "acme", it) for it in (3, 5, 8)] == ["PAST_RETENTION"] * 3
    assert until(lambda: c.lake("field", "SELECT count(*) FROM jobs") == [[11]], 60)
    resumed = events(c.url, "/db/acme/changes", held)
    heard = [next(resumed)[2]["lsn"] for _ in range(3)]
    assert refusal(c, "fresh", 3) is None
    finish(heard == [5, skip["lsn"], skip["lsn"] + 1], f"after the id {held} came {heard}")
