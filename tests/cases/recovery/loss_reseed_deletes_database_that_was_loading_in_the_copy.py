"""A reseed deletes a live database, unasked, if the old disks were copied while it was being imported."""

# R6. recovery.md: a database that "no group has, and the lake does" is recovered, `delete` is for one
# that "had been deleted", and no step loses writes without `--yes`. The old disks hold a half-loaded
# copy, and history/src/reseed/group.rs:163 drops that and ends the database in the lake, though the
# lake has it whole. A fork is loaded the same way. The control copies the disks before the import.

import shutil
import signal
import time

from harness import Failure, finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3, "ap-south": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    edges = s.named("eu-west")

    def copy_disks() -> None:
        s.send(signal.SIGSTOP, *edges)
        time.sleep(0.1)
        for name in edges:
            shutil.copytree(s.data(name), s.folder / f"{name}.old")
        s.send(signal.SIGCONT, *edges)

    if CONTROL:
        copy_disks()
    # The first and last calls of `tidewater db create --from FILE`. A large file's rows come between.
    begun = s.manage("POST", "history/acme/import", {"region": "eu-west", "app": "field"})
    if not CONTROL:
        copy_disks()
    s.manage("PUT", f"history/acme/import/{begun['id']}")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1), (2)")
    assert s.lake("SELECT id FROM jobs ORDER BY id") == [[1], [2]]
    time.sleep(2)

    s.destroy(*edges)
    for name in edges:
        shutil.move(s.folder / f"{name}.old", s.data(name))
    s.start()
    assert s.wait_for_problem("has stopped")
    code, said = s.cli("lake", "reseed")
    print(said)
    until(lambda: s.status()["healthy"], 20)
    try:
        name = s.create("acme", "eu-west")["id"]
    except Failure as failure:
        name = failure
    home, lake = s.ids("acme"), s.lake("SELECT id FROM jobs ORDER BY id")
    finish(
        home == [1, 2] or code != 0,
        f"expected acme to be recovered with [1, 2]. The reseed exited with {code}, its home gives "
        f"{home!r}, the lake has {lake}, and creating it gives {name}",
    )
