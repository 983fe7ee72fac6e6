"""A database that a reseed could not rebuild, and that is then deleted as the manual says, stays live in the lake."""

# N1, H3, H8. recovery.md: "A database that can't be rebuilt is UNAVAILABLE until a later reseed succeeds,
# or you delete it." No home has it, so the delete makes no record. In the control the store is whole.

import shutil

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

MANY = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 15000)"
COUNTS = "SELECT _db, count(*) FROM jobs GROUP BY 1 ORDER BY 2"

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", f"INSERT INTO jobs(note) {MANY} SELECT hex(randomblob(40)) FROM n")
    s.lake("SELECT 1")
    s.manage("POST", "lake/compact", {})
    s.destroy("us-east")
    s.stop("lake", "store")
    objects = (s.data("store-1") / "objects").iterdir()
    large = [it for it in objects if it.stat().st_size > 400_000 and not CONTROL]
    for file in large:
        shutil.move(file, s.folder / file.name)
    s.start()
    end = "Joined" if CONTROL else "could not be recovered: acme"
    assert until(lambda: end in s.cli("lake", "reseed", "--yes")[1], 90)
    print("status:", s.problems())
    s.manage("DELETE", "databases/acme")
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")

    s.stop("store")
    for file in large:
        shutil.move(s.folder / file.name, file)
    s.start()
    until(lambda: s.lake(COUNTS) == [["acme", 1]], 30)
    got = s.lake(COUNTS)
    print("status:", s.problems())
    finish(got == [["acme", 1]], f"expected only the new acme's one row in the lake, got {got}")
