"""A region that is put back serves a deleted database, and a later reseed drops the writes to it."""

# P1, P3 and R6. With the store down, one database moves out of the region and is deleted, and another is deleted
# where it is. Both names are used again, and the region is put back at once, before it has left any mark.

import shutil

from harness import Failure, finish, until
from operator_kit import JOBS, site

NAMES = ("moved", "stayed")

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    groups = {s.create("moved")["group"]}
    while s.create("stayed")["group"] in groups:
        s.manage("DELETE", "databases/stayed")
        s.create(f"spacer{len(s.manage('GET', 'databases')['databases'])}")
    for name in NAMES:
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    s.take_images("us-east")

    s.kill("store")
    s.manage("POST", "databases/moved/move", {"region": "eu-west"})
    for name in NAMES:
        s.manage("DELETE", f"databases/{name}")
        s.create(name, "eu-west")
    s.destroy("us-east")
    s.kill("lake")
    for node in s.named("us-east"):
        shutil.move(f"{s.data(node)}.old", s.data(node))
    s.start()
    s.wait_for_problem("has stopped", 15)

    def is_taken(name: str, job: int, patience: float) -> bool:
        try:
            s.rows(name, f"INSERT INTO jobs(id) VALUES ({job})", patience, "us-east-1")
        except Failure:
            return False
        return True

    wanted = {name: [2, 3] if is_taken(name, 2, 0) else [3] for name in NAMES}
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    assert all(is_taken(name, 3, 30) for name in NAMES)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    got = [{name: s.ids(name, 10, door) for name in NAMES} for door in ("us-east-1", "eu-west-1")]
    finish(got == [wanted, wanted], f"expected {wanted} in both regions, got {got}")
