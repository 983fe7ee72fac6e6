"""An erasure is still called complete after a written-off region has come back with the database's rows.

ER3: no file has the bytes once the erasure is complete. docs/erasing.md says that a replica that was written
off holds up completion, and that `db show` names its folder. That now holds if the region returns before the
erasure ends. If it returns afterwards, as docs/recovery.md allows, its running edges keep the rows for good,
and neither `db show` nor `status` says so. An operator who destroys dead edges' disks is not affected.

Cause: since b7d8ed22, `purge_edges` in crates/control/src/purges.rs names finished erasures to those edges, and
they reply that their folders keep this database. `waits.retain` then throws that reply away, and nothing
clears `left_edges`.

With --control, the region returns before the erasure.
"""

from harness import finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import erasure, files_with, quiet, started, write_off

SECRET = "the-erased-customers-address"
REGIONS = {"us-east": 3, "eu-west": 3, "ap-south": 3}

with started(REGIONS, ("[lake]", "[lake]\nerase_seconds = 10")) as s:
    s.publish(1, JOBS)
    s.create("acme", "eu-west")
    s.create("bolt", "eu-west")
    s.rows("acme", f"INSERT INTO jobs VALUES (1, '{SECRET}')")
    quiet(s)
    s.kill("eu-west")
    write_off(s, "eu-west", to="us-east")
    if not CONTROL:
        s.must("db", "erase", "acme", "--yes")
        assert until(lambda: erasure(s, "acme")["complete"], 45)

    s.start("eu-west")
    export = ["db", "export", "bolt", s.folder / "bolt.sqlite", "--written-off"]
    assert until(lambda: s.cli(*export)[0] == 0, 40)
    if CONTROL:
        s.must("db", "erase", "acme", "--yes")
        until(lambda: erasure(s, "acme")["complete"], 25)
    holds = until(lambda: not erasure(s, "acme")["complete"], 30) or not files_with(s, SECRET)
    print(f"`status` has these problems: {s.problems()}")
    state = erasure(s, "acme")
    finish(
        holds,
        f"complete: {state['complete']}, waiting for: {state['waits_for']}, "
        f"files with its rows: {files_with(s, SECRET)}",
    )
