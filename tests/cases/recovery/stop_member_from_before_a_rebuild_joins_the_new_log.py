"""One member's disk is put back from before its groups were rebuilt, and it isn't repaired."""

# R5, R1. A reseed founds emptied groups again under their ids, with terms and indexes from 1. A member
# whose disk is then put back from before that takes the new log for a continuation of its own.
# The control's image is taken after the rebuild.

import shutil
import time

from harness import finish, until
from operator_kit import CONTROL, JOBS, site

NAMES = [f"db-{n}" for n in range(12)]
ONE = "us-east-1"

with site({"us-east": 3}) as s:

    def write(*ids: int) -> None:
        for n in ids:
            for name in NAMES:
                s.rows(name, f"INSERT INTO jobs(id) VALUES ({n})")

    def take_image() -> None:
        s.stop(ONE)
        shutil.copytree(s.data(ONE), s.folder / "image")
        (s.folder / "image" / "origin").unlink()
        s.start(ONE)
        s.settle()

    s.start()
    s.settle()
    s.publish(1, JOBS)
    for name in NAMES:
        s.create(name)
    write(1, 2)
    time.sleep(3)
    if not CONTROL:
        take_image()
    s.lake("SELECT 1")
    time.sleep(2)

    s.destroy("edge")
    s.start()
    assert s.wait_for_problem("the catalog has stopped")
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
    s.settle()
    if CONTROL:
        take_image()
    write(*range(3, 40))
    for n in range(30):
        s.create(f"later-{n}")

    s.destroy(ONE)
    shutil.move(s.folder / "image", s.data(ONE))
    s.start()
    is_well = s.cli("status", "--wait", 25)[0] == 0
    if not s.is_running(ONE):
        s.start()
        time.sleep(5)
    write(40)
    time.sleep(4)
    got = {name: s.ids(name, 3) for name in NAMES}
    wrong = {name: ids for name, ids in got.items() if ids != list(range(1, 41))}
    log = s.log(ONE).splitlines()
    panics = [" ".join(log[at : at + 2]) for at, line in enumerate(log) if "panicked" in line]
    finish(
        is_well and not wrong and not panics,
        f"expected the member to be repaired; got {len(panics)} panics {panics[:1]}, problems {s.problems()[:2]}, "
        f"and wrong rows in {len(wrong)} databases {list(wrong.items())[:1]}",
    )
