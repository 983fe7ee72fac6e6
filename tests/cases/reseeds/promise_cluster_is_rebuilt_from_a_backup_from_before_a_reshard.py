"""No lake node starts on empty folders and a backup from before a reshard, if `lake.shards` has the later number.

docs/recovery.md: start every node with the old keys and configuration and an empty folder, and reseed.

With --control, `lake.shards` is left as it was.
"""

from harness import finish, until
from operator_kit import CONTROL, JOBS
from operators_kit import put_bucket_back, query, quiet, reseed, started

with started({"us-east": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    quiet(s)
    backup = s.back_up()
    s.must("lake", "reshard", 16)
    if not CONTROL:
        s.edit("shards = 8", "shards = 16")

    def check_it_starts() -> None:
        assert until(lambda: not s.is_running("lake-1") or "nodes" in s.status(), 90)
        if not s.is_running("lake-1"):
            finish(False, f"the lake node has exited: {s.log('lake-1').splitlines()[-1]}")

    s.destroy()
    put_bucket_back(s, backup)
    check_it_starts()
    reseed(s)
    s.stop("lake")
    s.start()
    check_it_starts()
    rows = query(s, "SELECT id FROM jobs")["rows"]
    finish(rows == [[1]], f"after the reseed and a restart, the lake has {rows}")
