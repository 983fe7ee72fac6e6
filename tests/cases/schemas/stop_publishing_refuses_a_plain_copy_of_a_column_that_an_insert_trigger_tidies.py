"""Publishing refuses a plain copy of a column, with no formula at all, if an insert's trigger tidies the original.

Promise: only triggers that give other values than the migration are refused, with a true cause (V8, E2). Both are the
identity here.

The trial must not compare an update with an insert whose value the app's own trigger has changed.

`--control` leaves out the tidying trigger.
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
    c.publish(
        "field",
        1,
        "CREATE TABLE users(id INTEGER PRIMARY KEY, mail TEXT);"
        + (
            ""
            if IS_CONTROL
            else "CREATE TRIGGER tidy AFTER INSERT ON users BEGIN UPDATE users SET mail = lower(mail) WHERE id = new.id; END"
        ),
    )
    TO, BACK = (
        "UPDATE users SET email = mail WHERE id = new.id;",
        "UPDATE users SET mail = email WHERE id = new.id;",
    )
    refusal = attempt(
        c.publish,
        "field",
        2,
        f"""ALTER TABLE users ADD COLUMN email TEXT; UPDATE users SET email = mail;
        CREATE TRIGGER a AFTER INSERT ON users WHEN new.email IS NULL BEGIN {TO} END;
        CREATE TRIGGER b AFTER UPDATE OF mail ON users WHEN new.mail IS NOT new.email BEGIN {TO} END;
        CREATE TRIGGER c AFTER INSERT ON users WHEN new.mail IS NULL BEGIN {BACK} END;
        CREATE TRIGGER d AFTER UPDATE OF email ON users WHEN new.mail IS NOT new.email BEGIN {BACK} END;""",
    )
    finish(not refusal, refusal or "it was published")
