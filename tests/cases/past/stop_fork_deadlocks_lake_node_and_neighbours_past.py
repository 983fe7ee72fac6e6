"""A fork of a database with 64 MiB of own rows hangs for ever, and so does a neighbour's past."""

# C1, H1 and L3. Two tables' scans share the lake's files. The first is parked after its first batch
# while it owns the cache's load of the next file's footer (lake/src/read/source.rs:229), and the
# second waits for that load (lake/src/files/reader.rs:88, history/src/copy.rs:185). All it takes is
# that the store answers for the second file after the first. The control has it answer before.

import sys
import time

from disks_kit import S3, Request
from harness import cluster, finish, now
from nodes import find, status
from record_kit import in_background, once

PHOTOS = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100)
INSERT INTO photos SELECT randomblob(100000) FROM n"""
NOTES = "SELECT count(*) FROM notes"
FULL_FILE = 64 << 20


def answer_one_file_later(request: Request) -> bool:
    size = len(s3.objects.get(request.key, b""))
    is_late = size >= FULL_FILE if "--control" in sys.argv else 1 << 20 < size < FULL_FILE
    if request.command == "GET" and is_late:
        time.sleep(0.3)
    return False


s3 = S3()
with cluster("--lakes", 1, "--set", "lake.shards = 1", *s3.flags()) as c:
    for db in ("acme", "zeta"):
        c.create(db)
        c.rows(db, "CREATE TABLE photos(jpeg)")
        c.rows(db, "CREATE TABLE notes(body)")
        c.rows(db, "INSERT INTO notes VALUES ('Fix the boiler')")
    for _ in range(8):
        c.rows("acme", PHOTOS)
    at = now()
    c.rows(f"acme/at/{at}", "SELECT 1")
    c.manage("POST", "lake/compact")

    s3.meddle = answer_one_file_later
    edge = find(c, "edge")[0]
    body = {"name": "copy", "region": c.region, "at": at}
    fork, outcome = in_background(edge, "history/acme/fork", body)
    fork.join(5)
    s3.meddle = lambda _: False
    fork.join(35)
    neighbour = once(edge, f"zeta/at/{at}", NOTES, timeout=10)
    finish(
        bool(outcome) and once(edge, "copy", NOTES) == [[1]] and neighbour == [[1]],
        f"expected the fork to end within 40 s and zeta's past to be [[1]]. The fork "
        f"{'ended' if outcome else 'still hangs'}, zeta got {neighbour}. Status: {status(c)}",
    )
