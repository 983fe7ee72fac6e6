"""--only-deleted isn't refused across a release that blanks values, and brings rows back blank."""

# C5. support.md: the restore "is refused with CONFLICT" if the release "blanks values". It succeeds
# instead, and advises --without-release, which then does nothing, since the row is there. The
# control passes that option from the start.

import sys

from harness import cluster, finish, now

WITHOUT = ["--without-release", "2"]

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'Pump')")
    restore = ["db", "restore", "acme", now(), "--only-deleted"]
    c.rows("acme", "DELETE FROM jobs")
    c.publish("field", 2, "UPDATE jobs SET title = NULL;")
    first = c.cli(*restore, *(WITHOUT if "--control" in sys.argv else []))
    c.cli(*restore, *WITHOUT).check_returncode()
    got = c.rows("acme", "SELECT title FROM jobs")
    finish(
        got == [["Pump"]], f"expected [['Pump']], got {got}. The first exit was {first.returncode}"
    )
