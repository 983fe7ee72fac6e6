"""A reseed that can't fetch the edges' catalog replaces it without merging it, and its audit entries are lost.

docs/recovery.md: whichever catalog is kept also gets the other's audit trail and deleted databases. Here the lake
node can't write the copy, as on a full disk. The reseed must stop, and succeed once the cause is gone.

With --control, the lake node's folder is sound.
"""

from harness import finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import copy_folders, put_folders_back, quiet, reseed, started

with started({"us-east": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme")
    quiet(s)
    copy_folders(s, "edge")
    s.create("bolt")
    s.rows("bolt", "INSERT INTO jobs(id) VALUES (1)")
    quiet(s)
    put_folders_back(s, "edge")
    s.start()
    assert until(lambda: s.cli("lake", "reseed", "--preview")[0] == 0, 90)

    if not CONTROL:
        folder = s.data("lake-1") / "history"
        away = folder.rename(folder.with_name("away"))
        tries: list[tuple[int, str]] = []

        def reaches_the_catalog() -> bool:
            tries.append(s.cli("lake", "reseed", "--yes"))
            return tries[-1][0] == 0 or "No such file" in tries[-1][1]

        assert until(reaches_the_catalog, 90), tries[-1]
        if "can't be merged" not in tries[-1][1]:
            finish(False, f"the reseed went on without the catalog's rows: {tries[-1][1]}")
        away.rename(folder)
    reseed(s)
    finish(s.ids("bolt", 60) == [1], "the reseed has waited until it could read the catalog")
