"""A reseed says that there is nothing to do while two groups serve one database, and both take writes."""

# P3, R3, R6, S1. A region is put back to before a move out of it, which it made in its last second while the
# store was down. The catalog, the new home and, by then, the lake all have the later epoch. The reseed surveys
# both copies, but only looks into groups that are troubled. The control waits 6 s after the move.

import shutil
import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    s.take_images("us-east")

    s.kill("store")
    s.manage("POST", "databases/acme/move", {"region": "eu-west"})
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    time.sleep(6 if CONTROL else 0)
    s.destroy("us-east")
    s.kill("lake")
    for name in s.named("us-east"):
        shutil.move(f"{s.data(name)}.old", s.data(name))
    s.start()
    s.wait_for_problem("has stopped", 15)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    s.settle()
    in_lake = s.lake("SELECT id FROM jobs ORDER BY 1")
    preview = s.must("lake", "reseed", "--preview")
    got = {door: s.ids("acme", 5, door) for door in ("us-east-1", "eu-west-1")}
    s.rows("acme", "INSERT INTO jobs(id) VALUES (3)", door="us-east-1")
    time.sleep(5)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    last = s.ids("acme")
    finish(
        all(ids == [1, 2] for ids in got.values()) and last == [1, 2, 3],
        f"after the reseed the lake has {in_lake}, the nodes answer {got}, all is well, and the "
        f"preview says {preview!r}; row 3 is acknowledged, and a further reseed leaves {last}",
    )
