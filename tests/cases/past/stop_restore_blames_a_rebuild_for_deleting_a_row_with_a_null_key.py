"""A plain restore is refused: a release that rebuilds and converts "deletes" a row whose key has a NULL."""

# The rebuild closes a gap in the rowids, so the row isn't found by its old one. The control has no gap.

import sys

from doubts_kit import insist
from harness import finish
from schemas_kit import rebuild, workspace

RATES = "(kind TEXT %s, zone TEXT, cost INT, PRIMARY KEY (kind, zone))"

with workspace(f"CREATE TABLE rates{RATES % ''}; CREATE TABLE jobs(title);") as w:
    w.write("INSERT INTO rates VALUES ('old', 'north', 1), ('call-out', NULL, 40)")
    if "--control" not in sys.argv:
        w.write("DELETE FROM rates WHERE kind = 'old'")
    w.write("INSERT INTO jobs VALUES ('boiler')")
    then = w.moment()
    copy = rebuild("rates", RATES % "NOT NULL", "kind, zone, cost")
    w.publish(copy + "UPDATE rates SET cost = cost * 100;")
    w.write("DELETE FROM jobs")
    [release] = w.restore(then, preview=True)["releases"]
    assert release["tables"][0]["deleted"] == 0, release
    # One value doesn't show that the conversion keeps them all.
    insist(w.c, w.name, then, option="--with-release 2")
    got = w.rows("SELECT title, cost FROM jobs, rates WHERE zone IS NULL")
    finish(got == [["boiler", 4000]], f"expected the job and the rate, got {got}")
