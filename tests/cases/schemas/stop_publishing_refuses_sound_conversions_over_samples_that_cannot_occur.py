"""Publishing refuses a sound conversion of dates from DD/MM/YYYY to ISO, over a sample that the column's CHECK forbids.

Promise: only triggers that 'give other values than its migration' are refused (V8, docs/schema-changes.md). Here the
formulas are the same text, and exact inverses on every allowed value. The way out is --abandon-writes, which gives up
the column's other checks.

A sample that lacks the column's format need not survive a round trip.

`--control` converts the date by a prefix, which survives any sample.
"""

import sys
from collections.abc import Callable

from harness import Failure, cluster, finish

IS_CONTROL = "--control" in sys.argv


def attempt(work: Callable[..., object], *args: object) -> str | None:
    """The refusal, if there was one."""
    try:
        work(*args)
    except Failure as failure:
        return str(failure)
    return None


with cluster() as c:
    TO, BACK = (
        "substr($due,7,4)||'-'||substr($due,4,2)||'-'||substr($due,1,2)",
        "substr($iso,9,2)||'/'||substr($iso,6,2)||'/'||substr($iso,1,4)",
    )
    if IS_CONTROL:
        TO, BACK = "'d'||$due", "substr($iso,2)"
    to, back = TO.replace("$", "new."), BACK.replace("$", "new.")
    c.publish(
        "field",
        1,
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, due TEXT CHECK (due GLOB '[0-3][0-9]/[01][0-9]/[12][0-9][0-9][0-9]'))",
    )
    refusal = attempt(
        c.publish,
        "field",
        2,
        f"""ALTER TABLE jobs ADD COLUMN iso TEXT; UPDATE jobs SET iso = {TO.replace("$", "")};
        CREATE TRIGGER a AFTER INSERT ON jobs WHEN new.iso IS NULL BEGIN UPDATE jobs SET iso = {to} WHERE id = new.id; END;
        CREATE TRIGGER b AFTER UPDATE OF due ON jobs WHEN new.due IS NOT {back} BEGIN UPDATE jobs SET iso = {to} WHERE id = new.id; END;
        CREATE TRIGGER c AFTER INSERT ON jobs WHEN new.due IS NULL BEGIN UPDATE jobs SET due = {back} WHERE id = new.id; END;
        CREATE TRIGGER d AFTER UPDATE OF iso ON jobs WHEN new.iso IS NOT {to} BEGIN UPDATE jobs SET due = {back} WHERE id = new.id; END;""",
    )
    finish(not refusal, refusal or "it was published")
