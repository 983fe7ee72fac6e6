"""A database's token that fast clocks have dated ahead escapes `revoke --db`, and works from that date."""

# A1. The cluster is restored to before the time of the fast clocks, and then an hour passes.

from harness import Failure, finish, until
from members_kit import open_with
from operator_kit import IDS, site
from record_kit import clock_shim, set_clock

with site({"us-east": 3}) as s:
    s.environment = clock_shim(s.folder)
    (db,) = open_with(s, 1)

    def restart_at(seconds: int) -> None:
        s.kill()
        set_clock(s.folder, seconds)
        s.start()
        s.settle()

    def read_with(token: str) -> object:
        try:
            return s.rows(db, IDS, token=token)
        except Failure as failure:
            return failure.code

    s.lake("SELECT 1")
    backup = s.back_up()
    restart_at(3600)
    ahead = s.manage("POST", "tokens", {"db": db})["token"]

    s.destroy()
    set_clock(s.folder, 0)
    s.put_in_store(backup)
    s.start()
    assert s.wait_for_problem("the catalog has stopped")
    assert until(lambda: s.cli("lake", "reseed", "--yes")[0] == 0, 90)
    s.settle()
    s.manage("POST", "tokens/revoke", {"db": db})
    afterwards = s.manage("POST", "tokens", {"db": db})["token"]

    restart_at(3600)
    got = [read_with(ahead), read_with(afterwards)]
    finish(got == ["UNAUTHORIZED", [[1]]], f"the revoked token and a later one got {got}")
