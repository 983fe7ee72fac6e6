"""Once a child's key is retyped, deleting its parent neither fails nor cascades, though the key was judged sound."""

# V4, and docs/schema-changes.md (foreign keys count a value as the newest type). The child goes from TEXT to INTEGER and
# its parent stays TEXT. Looking for a child's parent takes '007' as it was written, so the upgrade, an old client's
# insert and foreign_key_check all pass. Looking for a parent's children takes it as 7, and finds none
# (fkLookupParent and fkScanChildren in crates/sqlite/c/hooks.patch). In SQLite the two agree. In the control, the key is '7'.

import sys

from edge_kit import attempt
from harness import cluster, finish

key = "'7'" if "--control" in sys.argv else "'007'"
with cluster("--lakes", 1) as c:
    c.publish(
        "app",
        1,
        "CREATE TABLE sites(code TEXT PRIMARY KEY); CREATE TABLE jobs(site TEXT REFERENCES sites)",
    )
    c.create("acme", "app")
    c.rows("acme", f"INSERT INTO sites VALUES ({key})")
    c.publish("app", 2, "ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES sites")
    old, check = "acme/schema/1", "SELECT count(*) FROM pragma_foreign_key_check"
    inserted = attempt(c, old, f"INSERT INTO jobs VALUES ({key})")
    before = c.rows(old, check)
    deleted = attempt(c, old, "DELETE FROM sites")
    after = c.rows(old, check)
    finish(
        after == [[0]],
        f"insert: {inserted!r}, orphans {before}; delete: {deleted!r}, orphans {after}",
    )
