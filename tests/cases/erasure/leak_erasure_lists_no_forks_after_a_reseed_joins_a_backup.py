"""After a reseed has joined a backup with a cluster that ran on empty folders, `db erase` lists no forks.

ER5: the preview of an erasure shows the database's forks, which is the only way to find the copies that
must be erased too. docs/recovery.md has the reseed join the two histories if the edges have run first.

Cause: `each_batch` in crates/history/src/reseed/merge.rs takes the audit trail, deleted databases and
revocations from the catalog that is replaced, but not its table `forks`. Nothing else rebuilds that.

With --control, the backup is in the bucket before the empty nodes start.
"""

from harness import finish
from operator_kit import CONTROL, JOBS
from operators_kit import put_bucket_back, quiet, reseed, started

with started({"us-east": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'personal')")
    s.must("db", "create", "acme-copy", "--region", "us-east", "--from", "acme")

    def forks() -> list[str]:
        return [it["name"] for it in s.manage("POST", "databases/acme/erase", {})["forks"]]

    assert forks() == ["acme-copy"]
    quiet(s)
    backup = s.back_up()
    s.destroy()
    if not CONTROL:
        s.start()
        s.settle()
        for n in range(40):
            s.manage("PUT", f"databases/newcomer-{n}", {"region": "us-east"})
    put_bucket_back(s, backup)
    reseed(s)
    s.settle()
    listed, rows = forks(), s.rows("acme-copy", "SELECT note FROM jobs")
    finish(
        listed == ["acme-copy"], f"the preview lists the forks {listed}, and acme-copy has {rows}"
    )
