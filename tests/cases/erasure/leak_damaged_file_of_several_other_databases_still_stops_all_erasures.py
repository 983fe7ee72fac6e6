"""A damaged shared file of another app still stops erasures, if it has more than one database's rows.

The erased database is of another app, and all its rows were compacted before the file was written, so it has none of them.

Promise ER3. Its id lies between those of the file's databases, so only the file's keys can show that.

With --control, no file is damaged.
"""

import os

from disks_kit import S3
from erasure_kit import completes, erase, erasure, quickly
from harness import cluster, finish
from shards_kit import damage_file_with, write_note
from spares import plain

store = S3()
flags = ["--set", "lake.shards = 1", "--set", "lake.grace_seconds = 2", "--lakes", 1]
with cluster(*store.flags(), *flags, *quickly(6), "--edge-threads", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, body BLOB)")
    c.publish("other", 1, "CREATE TABLE notes(id INTEGER PRIMARY KEY, body BLOB)")
    others: list[str] = ["bolt", *(f"other-{n}" for n in range(11))]
    for db in others[:6]:
        c.create(db, "other")
    c.create("zeta", "field")
    secret: bytes = os.urandom(400)
    c.rows("zeta", f"INSERT INTO jobs VALUES (1, x'{secret.hex()}')")
    for db in others[6:]:
        c.create(db, "other")
    c.lake("other", "SELECT 1")
    c.manage("POST", "lake/compact", {})
    first = write_note(c)
    for db in others:
        c.rows(db, "INSERT INTO notes(body) VALUES (NULL)")
    damage_file_with(store, first, write_note(c))

    erase(c, "zeta")
    is_complete = completes(c, "zeta", 45)
    with store.lock:
        left = [key for key, body in store.objects.items() if secret[20:-20] in plain(key, body)]
    finish(
        is_complete and not left,
        f"expected zeta's erasure within 6 s, and waited up to 45: its bytes are in {left}, "
        f"and it is {erasure(c, 'zeta')}",
    )
