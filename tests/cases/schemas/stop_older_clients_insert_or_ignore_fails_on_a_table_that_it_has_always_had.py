"""An older client's INSERT OR IGNORE fails on a table that it has always had, once a release adds a step to the trigger.

Promise: old versions go on working (V1). The manual says that OR IGNORE doesn't apply to a trigger that writes newer
tables, but here the step that fails is the client's own, and the newest version's identical statement works.

Cause: step_policy in crates/sqlite/src/replacing.rs drops the inherited policy for every step of a trigger marked
WRITES_UNSEEN, not just the unseen ones.

`--control` puts the new step in a trigger of its own.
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
    TAG, LOG = "INSERT INTO tags VALUES (new.tag);", "INSERT INTO log VALUES (new.id);"
    c.publish(
        "field",
        1,
        f"""CREATE TABLE jobs(id INTEGER PRIMARY KEY, tag); CREATE TABLE tags(name UNIQUE);
        CREATE TRIGGER added AFTER INSERT ON jobs BEGIN {TAG} END""",
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT OR IGNORE INTO jobs VALUES (1, 'a'), (2, 'a')")
    c.publish(
        "field",
        2,
        "CREATE TABLE log(id);"
        + (
            f"CREATE TRIGGER logged AFTER INSERT ON jobs BEGIN {LOG} END"
            if IS_CONTROL
            else f"DROP TRIGGER added; CREATE TRIGGER added AFTER INSERT ON jobs BEGIN {TAG} {LOG} END"
        ),
    )
    said = [
        attempt(c.rows, f"acme/schema/{v}", f"INSERT OR IGNORE INTO jobs VALUES ({v + 2}, 'a')")
        for v in (2, 1)
    ]
    finish(
        not any(said),
        f"version 2 got {said[0] or 'no error'}, and version 1 got {said[1] or 'no error'}",
    )
