"""A phone's `INSERT OR REPLACE … ON CONFLICT DO UPDATE` deletes another writer's row, where SQLite would fail.

In SQLite the update of an upsert always aborts at a clash, whatever the insert's own clause says.

Promise: T5 and docs/sync.md: the statement runs at the server as it would there, or is rejected with CONSTRAINT.

journal/bugs/phones-replace-takes-what-it-never-knew.md has the cause.

With --control the statement has no `OR REPLACE`.
"""

import sys

from harness import Failure, cluster, finish
from sync_kit import Phone

OR = "" if "--control" in sys.argv else "OR REPLACE"
SAVE = f"INSERT {OR} INTO jobs VALUES ('a', 'mon 9:00') ON CONFLICT (id) DO UPDATE SET slot = excluded.slot"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, slot TEXT UNIQUE);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES ('a', 'tue 9:00')")
    phone = Phone(c, "acme/schema/1")
    assert phone.sync() is None
    c.rows("acme", "INSERT INTO jobs VALUES ('b', 'mon 9:00')")
    try:
        c.rows("acme", SAVE)
        raise AssertionError("the home took the statement")
    except Failure as failure:
        assert failure.code == "SQLITE_CONSTRAINT", failure
    phone.sql(SAVE)
    error = phone.sync()
    rows = c.rows("acme", "SELECT * FROM jobs")
    finish(
        len(rows) == 2, f"the home refuses this SQL. The phone's sync gave {error}, and left {rows}"
    )
