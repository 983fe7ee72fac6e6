"""A database that was never rebuilt, and is deleted while the store is down, is live at every time of the outage."""

# H1, N1, and recovery.md: the lake ends it "about a second later". Its end is dated when a lake node gets to it,
# and nothing holds completeness back for it. The store is down to be mended here. In the control it is whole,
# so the database has a home that logs its delete.

import shutil
import time

from harness import finish, now, until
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

    s.stop("store")
    s.door = "us-east-1"
    s.manage("DELETE", "databases/acme")
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    time.sleep(10)
    then = now()
    for file in large:
        shutil.move(s.folder / file.name, file)
    s.start()
    until(lambda: s.lake(COUNTS) == [["acme", 1]], 30)
    got = s.lake(COUNTS, then)
    finish(got == [["acme", 1]], f"expected only the new acme's row after the delete, got {got}")
