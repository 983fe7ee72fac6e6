"""A reseed of folders that have other schema versions than the lake isn't refused, and leaves no way back.

R6 and docs/recovery.md: a reseed is refused if the two histories disagree about a version. "Then export
what has been written since, empty every edge's folder, and reseed again." Here two versions are published
during an outage of the lake, and the edges are then lost. The cluster is rebuilt from the lake, and the same
version 2 is published again. The old disks are found and put back, for the sake of their writes, and
`status` asks for a reseed. That fails half-way, without needing --yes. From then on every reseed fails, even on empty folders, so no
database of any app is served again.

Cause: `reseed` in crates/history/src/reseed/mod.rs calls `check_no_clash` only if the store was behind.
`relearn_group` in crates/control/src/reseed.rs then records the group's version 3 on top of the catalog's
other version 2, and that catalog reaches the lake. `Control::app` can never decode those rows again.

With --control, version 2 is not published again.
"""

from harness import finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import put_folders_back, quiet, reseed, started

PRICE = "ALTER TABLE jobs ADD COLUMN price INTEGER;"

with started({"us-east": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'shipped')")
    s.manage("PUT", "databases/plain", {"region": "us-east"})
    s.rows("plain", "CREATE TABLE jobs AS SELECT 1 AS id")
    quiet(s)

    s.kill("lake")
    s.door = "us-east-1"
    s.publish(2, PRICE)
    s.publish(3, "ALTER TABLE jobs ADD COLUMN due TEXT;")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    s.kill("edge")
    for name in s.named("edge"):
        s.data(name).rename(f"{s.data(name)}.old")
    s.door = "lake-1"
    s.start()
    reseed(s)
    s.settle()
    if not CONTROL:
        s.publish(2, PRICE)
    quiet(s)

    put_folders_back(s, "edge")
    s.start()
    assert s.wait_for_problem("the lake is ahead")
    code, first = s.cli("lake", "reseed")
    tries = [(code, first)]
    if code != 0:
        s.cli("status", "--wait", 5)
        s.stop("lake")
        s.destroy("edge")
        s.start()

        def succeeds() -> bool:
            tries.append(s.cli("lake", "reseed", "--yes"))
            return tries[-1][0] == 0

        until(succeeds, 30)
    jobs = [s.ids(db, 2) for db in ("acme", "plain")]
    finish(
        all(isinstance(it, list) and 1 in it for it in jobs),
        f"the first reseed said {first.splitlines()[-1]!r}. The last of {len(tries)} said "
        f"{tries[-1][1].splitlines()[-1]!r}. acme and plain, which has no app, gave {jobs}",
    )
