"""A database that a reseed could not rebuild, for lack of an object, is said not to exist."""

# E2: "No NOT_FOUND for what exists". Its group serves again without it. In the control the store is whole.

import shutil

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

MANY = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 15000)"

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", f"INSERT INTO jobs(note) {MANY} SELECT hex(randomblob(40)) FROM n")
    s.lake("SELECT 1")
    # That parts its rows from its log, without which the reseed wouldn't begin.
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
    answers = [str(s.ids("acme", 0))[:100], s.cli("db", "show", "acme")[1]]

    s.stop("store")
    for file in large:
        shutil.move(s.folder / file.name, file)
    s.start()
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
    s.rows("acme", "DELETE FROM jobs WHERE id = 1")
    assert s.lake("SELECT count(*) FROM jobs") == [[14_999]]
    finish("NOT_FOUND" not in str(answers), f"expected UNAVAILABLE, got {answers}")
