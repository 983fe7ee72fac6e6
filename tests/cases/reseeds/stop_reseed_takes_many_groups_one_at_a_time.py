"""A reseed takes the groups one at a time, and so takes minutes in a region that has many.

Each group waits for several of the lake's commits. Only groups that have their turns together can have their
records in one snapshot, so this counts snapshots, and not seconds. Some databases have moved since the backup.
Two groups then have a part in each of those, and must still go one after the other.
"""

from concurrent.futures import ThreadPoolExecutor

import nodes
from harness import Json, finish, until
from together_kit import regions

REGIONS = ["us-east", "eu-west"]
HOMES = {f"w{n}": REGIONS[n % 2] for n in range(48)}
NOTES = ["before the backup", "after it", "after the reseed"]


def buffered(node: Json) -> int:
    return int(node.get("buffer_bytes", 0))


with regions(2, "--lakes", 1, "--edge-threads", 4) as c, ThreadPoolExecutor(8) as pool:

    def write(note: str) -> None:
        list(pool.map(lambda db: c.rows(db, f"INSERT INTO notes VALUES ('{note}')"), HOMES))
        c.lake("field", "SELECT 1")

    def are_all_open() -> bool:
        return [it["state"] for it in c.manage("GET", "status")["groups"]].count("open") > 24

    assert until(are_all_open, 60)
    c.publish("field", 1, "CREATE TABLE notes(body TEXT)")
    for region in REGIONS:
        batch = [
            {"name": db, "region": region, "app": "field"} for db in HOMES if HOMES[db] == region
        ]
        assert not c.manage("POST", "databases", {"databases": batch})["failed"]
    write(NOTES[0])
    nodes.back_up(nodes.find(c, "store"))
    for db, region in [("w0", "eu-west"), ("w1", "us-east"), ("w2", "eu-west")]:
        c.manage("POST", f"databases/{db}/move", {"region": region})
    write(NOTES[1])

    # The edges let go of those writes, which only a reseed's records can then bring back.
    assert until(lambda: not any(map(buffered, c.manage("GET", "status")["nodes"])), 60)
    lake = nodes.find(c, "lake", "store")
    nodes.kill(lake)
    nodes.put_back(nodes.find(c, "store"))
    nodes.start(c, lake)
    steps = c.manage("POST", "lake/reseed", {"yes": True})["databases"]
    write(NOTES[2])

    for db in HOMES:
        assert c.rows(db, "SELECT body FROM notes") == [[note] for note in NOTES], db
    in_lake = c.lake("field", "SELECT _db, body FROM notes")
    assert sorted(in_lake) == sorted([db, note] for db in HOMES for note in NOTES), in_lake

    groups = len({step["group"] for step in steps if step["name"] in HOMES})
    assert groups >= 12, steps
    count = f"SELECT count(DISTINCT _snapshot) FROM history.notes WHERE body = '{NOTES[1]}'"
    [[snapshots]] = c.lake("field", count)
    finish(snapshots < groups, f"the records of {groups} groups are in {snapshots} snapshots")
