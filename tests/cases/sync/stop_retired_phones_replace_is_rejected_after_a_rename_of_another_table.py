"""A retired phone's pending REPLACE is rejected after a release that only renamed another table.

Promise: it is rejected only 'if its version has been retired and its table has changed' (docs/sync.md).

Cause: Replacing::since in crates/sync/src/phones/outdated.rs compares the SQL text of triggers and child tables,
which any rename changes.

`--control` adds an index instead of renaming.
"""

import sys

from harness import cluster, finish
from sync_kit import Phone

IS_CONTROL = "--control" in sys.argv


with cluster() as c:
    c.publish(
        "field",
        1,
        """CREATE TABLE jobs(id TEXT PRIMARY KEY, title TEXT); CREATE TABLE log(job);
        CREATE TRIGGER added AFTER INSERT ON jobs BEGIN INSERT INTO log VALUES (new.id); END""",
    )
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES ('a', 'old')")
    phone = Phone(c, "acme/schema/1", library="wasm")
    assert phone.sync() is None
    phone.sql("REPLACE INTO jobs VALUES ('a', 'new')")
    sql = "CREATE INDEX i ON log(job)" if IS_CONTROL else "ALTER TABLE log RENAME TO audit"
    c.manage("PUT", "apps/field/versions/2", {"sql": sql, "retire_before": 2})
    phone.sync()
    rows = c.rows("acme", "SELECT title FROM jobs")
    finish(
        rows == [["new"]],
        f"the home has {rows}, and the phone's rejections are {[it['message'] for it in phone.call('rejected')]}",
    )
