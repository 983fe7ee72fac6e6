"""`minutes::interval minute` gives seconds, as the unit is read as the column's alias."""

# H5. PostgreSQL reads '90'::interval minute as 90 minutes. The control multiplies by the unit.

import sys

from harness import Failure, cluster, finish

IS_CONTROL = "--control" in sys.argv
TAKEN = "minutes::int * interval '1 minute'" if IS_CONTROL else "minutes::interval minute"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE visits(minutes TEXT);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO visits VALUES ('90')")
    try:
        got = c.lake("field", f"SELECT {TAKEN} FROM visits")
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == [["01:30:00"]], f"expected 01:30:00 or a refusal, got {got}")
