"""If a region's disks are put back with the store, a record that was read before names other rows."""

# P5 and R6. The database's home and the lake have lost the same records, so they agree, and a reseed
# finds nothing to mend. The other region shows that the store is behind.

import shutil

from harness import finish, until
from operator_kit import JOBS, site

with site({"us-east": 3, "eu-west": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    s.kill("eu-west")
    backup = s.back_up()
    for name in s.named("eu-west"):
        shutil.copytree(s.data(name), s.folder / f"old-{name}")
        (s.folder / f"old-{name}" / "origin").unlink(missing_ok=True)  # as a disk's image
    s.start()
    s.settle()
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    link = f"acme/at/r{s.manage('GET', 'databases/acme')['lsn']}"
    assert s.ids(link, 30) == [1, 2]
    s.create("witness")
    s.lake("SELECT 1")

    s.destroy("lake", "eu-west")
    s.put_in_store(backup)
    for name in s.named("eu-west"):
        shutil.copytree(s.folder / f"old-{name}", s.data(name))
    s.start()
    assert s.wait_for_problem("put back")
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
    s.rows("acme", "INSERT INTO jobs(id) VALUES (70)")
    s.lake("SELECT 1")
    again = s.ids(link)
    finish(
        again == [1, 2] or "skips record" in again,
        f"expected {link} to give [1, 2] as before, or a refusal, and got {again!r}",
    )
