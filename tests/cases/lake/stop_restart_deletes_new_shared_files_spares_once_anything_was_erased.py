"""In a lake that has ever completed an erasure, a lake node that starts deletes the spares of shared files that are in use.

docs/lake.md (PA2): each shared file has a spare, "stored before any snapshot names its file", which is read if the file is lost.
Here a young shared file is lost and its node restarts, which is the case that the fix is for. The node deletes the sound spare,
which was the last copy, and the rows can't be read from the lake any more.

The cause: `delete_returned_by_name` (crates/lake/src/compact/returned.rs) calls `sweep_early_spares(seen_at)`, and `seen_at` is
the time at which this process first looked. That sweep keeps only the spares of fresh files and parts, so all `.shared`
ones go, however long after the erasure they were born. It runs at once on each new committer, and after each erasure's batch.

With --control the unrelated database is only deleted, and not erased.
"""

import time

import nodes
from disks_kit import S3
from erasure_kit import CONTROL, completes, erase, quickly
from harness import Failure, call, cluster, finish, now, until

NAMES, store = [f"w{n}" for n in range(8)], S3()


def spares() -> list[str]:
    with store.lock:
        return [key for key in store.objects if key.endswith(".shared")]


def files_of(spare: str) -> list[str]:
    name = spare.rsplit("/", 1)[1].replace(".shared", ".parquet")
    with store.lock:
        return [key for key in store.objects if key.endswith(name)]


with cluster(*store.flags(), "--lakes", 1, *quickly()) as c:

    def count() -> object:
        body = {"app": "field", "sql": "SELECT count(body) FROM notes", "at": now()}
        try:
            return call("POST", f"{c.url}/v1/lake/query", body, c.token)["rows"]
        except Failure as failure:
            return str(failure)

    c.create("former-customer")
    c.rows("former-customer", "CREATE TABLE t(n)")
    if CONTROL:
        c.manage("DELETE", "databases/former-customer")
    else:
        erase(c, "former-customer")
        assert completes(c, "former-customer", 90)

    c.publish("field", 1, "CREATE TABLE notes(id INTEGER PRIMARY KEY, body)")
    for name in NAMES:
        c.create(name, "field")
    c.lake("field", "SELECT 1")
    c.manage("POST", "lake/compact", {})
    assert until(lambda: not spares(), 90)
    for name in NAMES:
        c.rows(name, f"INSERT INTO notes VALUES (1, '{name}')")
    assert until(spares, 120), "no shared file was made"
    time.sleep(3)
    assert count() == [[8]]

    lakes = nodes.find(c, "lake")
    nodes.kill(lakes)
    before = spares()
    lost = [key for spare in before for key in files_of(spare)]
    assert lost
    for key in lost:
        del store.objects[key]
    nodes.start(c, lakes)
    time.sleep(12)
    left = len(set(before) & set(spares()))
    until(lambda: count() == [[8]], 20)
    got = count()
    finish(
        got == [[8]],
        f"{len(lost)} shared files were lost. 12 s after the restart {left} of their spares are left, and a count gives {got}",
    )
