"""If a name is deleted and used again during a reseed, one region's writes go to the deleted database."""

# P1, P3 and N1. The reseed recovers the deleted database from the lake, by listings that it read at its
# start (history/src/reseed/group.rs:180), and its region's edges find that one by name. The control
# deletes and creates it just before the reseed.

import time

from harness import Failure, Json, finish, until
from operator_kit import CONTROL, JOBS, site

with site({"us-east": 3, "eu-west": 3}) as s:
    s.start()
    s.settle()
    s.publish(1, JOBS)
    s.create("acme", "us-east")
    s.rows("acme", "INSERT INTO jobs(id) VALUES (1)")
    s.lake("SELECT 1")
    backup = s.back_up()
    s.rows("acme", "INSERT INTO jobs(id) VALUES (2)")
    s.lake("SELECT 1")
    time.sleep(3)
    s.kill("lake")
    s.put_in_store(backup)
    s.start()
    time.sleep(4)

    def succeeds(method: str, body: Json | None = None) -> bool:
        """The outcome is unknown if the reseed has stopped the group just then."""
        try:
            s.manage(method, "databases/acme", body)
        except Failure as failure:
            if failure.code != "OUTCOME_UNKNOWN":
                raise
            return False
        return True

    def make_again() -> None:
        assert until(lambda: succeeds("DELETE"), 60)
        assert until(lambda: succeeds("PUT", {"region": "eu-west", "app": "field"}), 60)

    if CONTROL:
        make_again()
    reseed = s.launch("lake", "reseed", "--yes")
    if not CONTROL:
        # Groups take their turns in order, and eu-west has the first.
        stopped = "group 2 has stopped while it is reseeded"
        assert until(lambda: any(stopped in s.log(it) for it in s.named("edge")), 30)
        make_again()
    print(reseed.communicate(timeout=90)[0])
    s.settle()
    s.rows("acme", "INSERT INTO jobs(id) VALUES (7)", door="us-east-1")
    got = {door: s.ids("acme", door=door) for door in ("us-east-1", "eu-west-1")}
    got["lake"] = [n for (n,) in s.lake("SELECT id FROM jobs ORDER BY id")]
    finish(
        all(ids == [7] for ids in got.values()),
        f"expected the acknowledged row [7] everywhere, got {got} and the problems {s.problems()}",
    )
