"""After a reseed, a token without --history that was made since the backup reads all the earlier past."""

# A3. A record is allowed if the database still had its state at the token's time, which a reseed has lost.
# The control's store is never put back.

import time

from harness import Failure, finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'secret')")
    record = s.manage("GET", "databases/acme")["lsn"]
    s.rows("acme", "DELETE FROM jobs")
    s.rows("acme", "INSERT INTO jobs VALUES (2, 'gone in the lost time')")
    last_kept = s.manage("GET", "databases/acme")["lsn"]
    s.lake("SELECT 1")
    backup = s.back_up()
    s.rows("acme", "UPDATE jobs SET note = 'public'")
    s.lake("SELECT 1")
    token = s.manage("POST", "tokens", {"db": "acme", "read_only": True})["token"]

    def read(record: int) -> object:
        try:
            return s.rows(f"acme/at/r{record}", "SELECT note FROM jobs", token=token)
        except Failure as failure:
            return failure.code

    assert read(record) == "FORBIDDEN"
    time.sleep(2)
    if not CONTROL:
        s.kill("lake")
        s.put_in_store(backup)
        s.start()
        time.sleep(4)
        assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
        s.settle()
    got = [read(lsn) for lsn in (record, last_kept, s.manage("GET", "databases/acme")["lsn"])]
    finish(
        got == ["FORBIDDEN", "FORBIDDEN", [["public"]]],
        f"expected only the state that the token was made in to be readable, got {got!r}",
    )
