"""After an update from 0.2.0, one missing file of one shard keeps the lake from taking any group's records."""

# lake.md, "Damage": a file of a shard's positions stops "that shard". But the comparison of groups of 0.2.0 reads
# every shard's positions for every group, and holds the group back until it succeeds. The control loses no file.

import time

from harness import BINARY, finish, until
from operator_kit import CONTROL, JOBS, release, site

NAMES = [f"db{n}" for n in range(24)]

with site({"us-east": 3}, binary=release("0.2.0")) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    for name in NAMES:
        s.create(name)
    s.lake("SELECT 1")
    s.manage("POST", "lake/compact", {})
    s.stop()
    objects = s.data("store-1") / "objects"
    files = sorted(objects.glob("shards%2F3%2F*parquet"))
    print(len(files), "files of shard 3")
    for file in [] if CONTROL else files:
        file.unlink()

    s.edit("threads = 1\n", "")
    s.binary = BINARY
    s.start()
    until(lambda: s.status()["groups"], 20)
    for name in NAMES:
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")

    def in_lake(name: str) -> bool:
        snapshot = s.status().get("lake", {}).get("snapshot")
        return s.ids(f"{name}/at/{snapshot}", 0) == [1]

    until(lambda: any(map(in_lake, NAMES)), 35)
    time.sleep(3)
    got = sum(map(in_lake, NAMES))
    print(s.status().get("lake"), s.ids(f"db0/at/{s.status().get('lake', {}).get('snapshot')}", 0))
    print([it for it in s.log("lake-1").splitlines() if "compared" in it][-1:])
    finish(got > 0, f"{got} of {len(NAMES)} databases' writes reached the lake. {s.problems()}")
