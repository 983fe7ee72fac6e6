"""A database that moved before its jurisdictions were declared can't be forked anywhere from a moment before that move.

J2 and docs/residency.md: "A fork goes by its source's last home". Here an operator first moves a European
customer to eu-west, and then declares the jurisdictions us and eu. A fork of an earlier moment is refused
with CONFLICT in eu-west, where the database lives, and in us-east too. At 0.4.0 the fork in eu-west works.
So the manual's `db create NAME --from NAME@TIME` can't bring that moment back.

Cause: `fork` in crates/history/src/routes/load.rs passes the region of the copied moment as `seen_in`, and
not the region in which the lake last saw the database. Since ac3a488a, `check_may_fork` in
crates/control/src/residency.rs lets that region bind too, though the catalog has missed nothing.

With --control, the moment is after the move.
"""

from harness import finish, now, until
from operator_kit import CONTROL, JOBS
from operators_kit import quiet, started

with started({"us-east": 3, "eu-west": 3}) as s:
    s.publish(1, JOBS)
    s.create("acme", "us-east")
    s.rows("acme", "INSERT INTO jobs VALUES (1, 'wanted back')")
    moment = now()
    s.must("db", "move", "acme", "eu-west")
    if CONTROL:
        moment = now()
    s.rows("acme", "DELETE FROM jobs")
    s.edit("keys =", 'jurisdictions = { eu = ["eu-west"], us = ["us-east"] }\nkeys =')
    assert until(lambda: all(it.get("jurisdiction") for it in s.status()["regions"]), 60)
    quiet(s)

    code, inside = s.cli("db", "create", "copy", "--region", "eu-west", "--from", f"acme@{moment}")
    _, outside = s.cli("db", "create", "other", "--region", "us-east", "--from", f"acme@{moment}")
    finish(
        code == 0 and s.ids("copy") == [1],
        f"a fork in acme's own region said {inside!r}, and one in its former region said {outside!r}",
    )
