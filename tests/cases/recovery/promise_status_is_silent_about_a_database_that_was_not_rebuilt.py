"""`status` doesn't name a database that the catalog lists and its home has lost."""

# S1. A reseed can't rebuild it, for lack of an object, and its group serves again without it. Once the
# object is back, nothing tells an operator to reseed again.

import shutil

from harness import finish, until
from operator_kit import JOBS, site

MANY = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 15000)"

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
    large = [it for it in objects if it.stat().st_size > 400_000]
    for file in large:
        shutil.move(file, s.folder / file.name)
    s.start()
    failure = "could not be recovered: acme"
    assert until(lambda: failure in s.cli("lake", "reseed", "--yes")[1], 90)

    s.stop("lake", "store")
    for file in large:
        shutil.move(s.folder / file.name, file)
    s.start()
    assert until(lambda: "has lost it" in str(s.ids("acme", 0)), 60), s.ids("acme", 0)
    finish(s.wait_for_problem("acme", 5), f"expected status to name acme, got {s.problems()}")
