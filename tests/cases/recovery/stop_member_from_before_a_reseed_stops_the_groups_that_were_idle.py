"""One member is put back from before a reseed, and breaks the groups that the reseed left alone."""

# R5, P1, R1. It rests on who wins some elections, so CI has a scenario in its place.
# A region is put back from images. Groups that took no write since are in step with the lake, so they
# aren't reseeded, though their logs went back too and give out the same ids again.
# The control writes to every database after the images are taken, so that their groups are reseeded.

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import finish
from operator_kit import CONTROL, JOBS, site

NAMES = [f"db-{n}" for n in range(12)]
ONE = "us-east-2"
RESTARTS = 3

with site({"us-east": 3, "eu-west": 1, "ap-south": 1}) as s:

    def wrong() -> dict[str, list[int] | str]:
        with ThreadPoolExecutor(12) as pool:
            got = zip(NAMES, pool.map(lambda name: s.ids(name, 3), NAMES), strict=True)
            return {name: ids for name, ids in got if ids != [1, 3]}

    s.start()
    s.settle()
    s.publish(1, JOBS)
    for name in NAMES:
        s.create(name)
        s.rows(name, "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    s.take_images("us-east")
    for _ in range(RESTARTS):
        s.stop("us-east")
        s.start()
        s.settle()
    for name in NAMES if CONTROL else NAMES[:1]:
        s.rows(name, "INSERT INTO jobs(id) VALUES (2)")
    s.lake("SELECT 1")
    s.stop(ONE)
    shutil.copytree(s.data(ONE), s.folder / "newer")
    (s.folder / "newer" / "origin").unlink()
    s.reseed_from_images("us-east")
    s.settle()
    for name in NAMES:
        s.rows(name, "INSERT INTO jobs(id) VALUES (3)")
    s.lake("SELECT 1")
    assert not wrong()

    s.destroy(ONE)
    shutil.move(s.folder / "newer", s.data(ONE))
    s.start()
    time.sleep(12)
    before, problems = wrong(), s.problems()
    logs = {name: s.log(name).splitlines() for name in s.named("us-east")}
    panics = {
        name: " ".join(log[at : at + 2])
        for name, log in logs.items()
        for at, line in enumerate(log)
        if "panicked" in line
    }
    s.start()
    time.sleep(10)
    after = wrong()
    finish(
        not before and not problems and not panics and not after,
        f"expected [1, 3] in all 12 databases, and {len(before)} failed; panics: {panics}; "
        f"after a restart {len(after)} fail, such as {list(after.values())[:2]}",
    )
