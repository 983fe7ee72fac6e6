"""A withdrawal drops, unasked, all that clients wrote to a new R*Tree or FTS5 table, if any trigger mentions its name.

Promise: 'if clients have written to them, the withdrawal is refused until you pass --abandon-writes' (docs/schema-
changes.md, Take a release back).

Only a trigger that inserts into a virtual table makes it an index of other tables. This one only deletes.

`--control` leaves out the clean-up trigger.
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
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    c.publish(
        "field",
        2,
        "CREATE VIRTUAL TABLE places USING rtree(id, x0, x1);"
        + (
            ""
            if IS_CONTROL
            else "CREATE TRIGGER tidy AFTER DELETE ON jobs BEGIN DELETE FROM places WHERE id = old.id; END"
        ),
    )
    c.rows("acme/schema/2", "INSERT INTO places VALUES (1, 2, 3)")
    done = c.cli("schema", "rollout", "field", "--withdraw")
    lost = attempt(c.rows, "acme", "SELECT * FROM places")
    finish(
        not lost,
        f"{(done.stdout + done.stderr).strip()[:90]} Then reading places gives: {lost or 'its row'}",
    )
