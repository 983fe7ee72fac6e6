"""A cluster that was restored from an older backup publishes its own version 2, and is joined to the newer's."""

# R8 and S2. The lake would read the homes' rows by another schema. The reseed must refuse, whatever `--yes` says.

import time
from pathlib import Path

from harness import finish, until
from operator_kit import JOBS, site

with site({"us-east": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme")
    s.lake("SELECT 1")
    time.sleep(3)
    older = s.back_up("older")
    s.publish(2, "ALTER TABLE jobs ADD COLUMN lost")
    s.lake("SELECT lost FROM jobs")
    newer = s.back_up("newer")

    def put_in(backup: Path) -> None:
        s.kill("lake")
        s.put_in_store(backup)
        s.start()
        assert s.wait_for_problem("has stopped")

    s.destroy()
    put_in(older)
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 60)
    s.publish(2, "ALTER TABLE jobs ADD COLUMN kept")
    s.rows("acme", "INSERT INTO jobs(id, kept) VALUES (1, 'x')")
    s.lake("SELECT kept FROM jobs")
    time.sleep(3)
    put_in(newer)
    refusal = "each has its own version 2 of field"
    until(lambda: (it := s.cli("lake", "reseed", "--yes"))[0] == 0 or refusal in it[1], 30)
    said, rows = s.cli("lake", "reseed", "--yes")[1], s.rows("acme", "SELECT kept FROM jobs")
    finish(refusal in said and rows == [["x"]], f"expected a refusal, got {said!r} and {rows}")
