"""An older client's REPLACE skips a RAISE(ABORT) that it has always had, once a release adds a step to that trigger.

Promise: older clients obey the newest triggers and constraints, and SQL behaves as in SQLite (V4, T5). Both versions
refuse this write in SQLite.

Cause: a trigger that a save left out lost its SELECTs too. They now run as a part of it
(crates/schema/src/lens/saves/steps.rs).

`--control` leaves the new step out of the trigger.
"""

import sys
from collections.abc import Callable

from harness import Failure, cluster, finish

IS_CONTROL = "--control" in sys.argv


def attempt(work: Callable[..., object], *args: str) -> str | None:
    """The refusal, if there was one."""
    try:
        work(*args)
    except Failure as failure:
        return str(failure)
    return None


with cluster() as c:
    TRIGGER = "CREATE TRIGGER added AFTER INSERT ON jobs BEGIN SELECT RAISE(ABORT, 'negative cost') WHERE new.cost < 0; %s END;"
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INT);" + TRIGGER % "")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 5)")
    STEP = "" if IS_CONTROL else "INSERT INTO log SELECT new.id, new.cost;"
    c.publish("field", 2, "CREATE TABLE log(job, cost); DROP TRIGGER added;" + TRIGGER % STEP)
    said = [attempt(c.rows, f"acme/schema/{v}", "REPLACE INTO jobs VALUES (1, -5)") for v in (2, 1)]
    rows = c.rows("acme", "SELECT * FROM jobs")
    finish(
        all(said) and rows == [[1, 5]],
        f"version 2 got {said[0]}, version 1 got {said[1]}, and the table has {rows}",
    )
