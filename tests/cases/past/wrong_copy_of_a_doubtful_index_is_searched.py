"""A fork or a read of the past searches an inherited FTS4 index that its home refuses as doubtful."""

# 0.3.1 served the index, so nothing tells it from one that 0.2.0 damaged.

import tempfile
from pathlib import Path

from admitted_kit import attempt, release
from harness import Cluster, Failure, cluster, finish

SEARCH = "SELECT count(*) FROM notes WHERE notes MATCH 'pump'"


def make(c: Cluster, name: str) -> None:
    c.create(name)
    c.rows(name, "CREATE VIRTUAL TABLE notes USING fts4(body, content='', matchinfo=fts3)")
    c.rows(name, "INSERT INTO notes(docid, body) VALUES (1, 'pump')")


def is_refused(c: Cluster, name: str, source: str = "") -> bool:
    if source:
        region = c.manage("GET", f"databases/{source}")["region"]
        c.manage("POST", f"history/{source}/fork", {"name": name, "region": region})
    return isinstance(attempt(c, name, SEARCH), Failure)


with tempfile.TemporaryDirectory() as scratch:
    folder = Path(scratch, "cluster")
    with release("0.3.1", folder) as c:
        make(c, "old")
    with cluster(folder=folder) as c:
        refused = {"early fork": is_refused(c, "early", "old"), "home": is_refused(c, "old")}
        lsn = c.manage("GET", "databases/old")["lsn"]
        refused["past"] = is_refused(c, f"old/at/r{lsn}")
        refused["late fork"] = is_refused(c, "late", "old")
        c.rows("old", "INSERT INTO notes(notes) VALUES ('trust')")
        make(c, "new")
        served = {"trusted": not is_refused(c, "old"), "then": not is_refused(c, "old/at/r3")}
        served["trusted fork"] = not is_refused(c, "trusted", "old")
        served["new fork"] = not is_refused(c, "sound", "new")
        finish(all([*refused.values(), *served.values()]), f"refused {refused}, served {served}")
