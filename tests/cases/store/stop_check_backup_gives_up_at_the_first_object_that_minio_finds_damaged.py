"""`check-backup` ends with "try again" at the first object that has rotted on MinIO's disk, and names none as damaged or missing.

R16: it names each object that is missing, has the wrong size or fails its checksum. MinIO checks its own checksums, and breaks off
its reply for such an object, however often it is asked. All that the check had found so far is thrown away too.

With --control the same bits flip in the objects, and not on the disk under them.
"""

from pathlib import Path

from backups_kit import backed_up, check, s3
from harness import finish
from operator_kit import CONTROL

with backed_up() as (s, store, scratch):
    parts = sorted(Path(scratch).glob("*/data/backup/shards/[0-9]*/*.parquet/*/part.1"))[:3]
    hit = [str(it.parents[1]).split("/data/backup/")[1] for it in parts]
    assert len(hit) == 3
    for part, key in zip(parts, hit, strict=True):
        data = bytearray(s3(store, "GET", f"/backup/{key}")[1] if CONTROL else part.read_bytes())
        data[len(data) // 2] ^= 1
        s3(store, "PUT", f"/backup/{key}", body=bytes(data)) if CONTROL else part.write_bytes(data)
    code, said = check(s.file)
    named = sum(key in said for key in hit)
    finish(code != 0 and named == 3, f"{named} of 3 damaged objects are named: {said}")
