"""One damaged shared file of another app, in another shard, keeps every later erasure's bytes in the bucket and on the edges.

The file has no row of any erased database. The first erasure after the damage never completes, and
for the later ones no purge even begins.

Promise: the bytes "leave the bucket and the edges' disks within `lake.erase_seconds`" (erasing.md, ER3),
whose limits don't name damage. Of a damaged shared file, lake.md says "Reads that need it fail.
Compaction leaves it as it is, and goes on".

With --control, no file is damaged.
"""

import os
import time

from disks_kit import S3
from erasure_kit import completes, erase, erasure, quickly, traces
from harness import cluster, finish
from shards_kit import damage_file_with, write_note
from spares import plain

store = S3()
flags = ["--set", "lake.shards = 64", "--set", "lake.grace_seconds = 2", "--lakes", 1]
with cluster(*store.flags(), *flags, *quickly(6), "--edge-threads", 1) as c:

    def holders(value: bytes) -> list[str]:
        with store.lock:
            return [key for key, body in store.objects.items() if value in body]

    def shards_with(value: bytes) -> set[str]:
        return {key.split("/")[1] for key in holders(value)} - {"fresh"}

    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, body BLOB, note TEXT)")
    c.publish("other", 1, "CREATE TABLE notes(id INTEGER PRIMARY KEY, body BLOB)")
    secrets = {db: os.urandom(400) for db in ("acme", "zeta")}
    for db, secret in secrets.items():
        c.create(db, "field")
        c.rows(db, f"INSERT INTO jobs VALUES (1, x'{secret.hex()}', 'secret-of-{db}')")
    c.create("bolt", "other")
    of_bolt = write_note(c)
    c.manage("POST", "lake/compact", {})
    for secret in secrets.values():
        assert shards_with(secret) and not shards_with(secret) & shards_with(of_bolt), (
            "run it again"
        )

    # Only a shared file has the rows of two snapshots.
    damage_file_with(store, write_note(c), write_note(c))
    erase(c, "acme")
    time.sleep(10)
    erase(c, "zeta")
    is_complete = completes(c, "zeta", 60)
    with store.lock:
        left = [key for key, body in store.objects.items() if secrets["zeta"] in plain(key, body)]
    left += list(traces(c, "secret-of-zeta", "edge"))
    finish(
        is_complete and not left,
        f"expected zeta's bytes to go within 6 s, and waited up to 60: they are in {left}, "
        f"and its erasure is {erasure(c, 'zeta')}",
    )
