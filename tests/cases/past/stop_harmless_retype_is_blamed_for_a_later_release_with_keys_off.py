"""A retype that orphaned nothing is blamed for the orphans of a later release with keys off, so a restore is refused."""

# In the control the later release changes the keys by more than their case.

import sys

from harness import finish
from schemas_kit import workspace

NEW = "id || '!'" if "--control" in sys.argv else "upper(id)"
FIRST = """CREATE TABLE sites(id TEXT COLLATE NOCASE PRIMARY KEY);
    CREATE TABLE jobs(site TEXT REFERENCES sites, n)"""

with workspace(FIRST) as w:
    w.write("INSERT INTO sites VALUES ('a')", "INSERT INTO jobs VALUES ('a', 1)")
    before = w.moment()
    w.publish("ALTER TABLE sites ALTER COLUMN id TO id TEXT")
    w.upgrade()
    w.publish(f"PRAGMA foreign_keys = OFF; UPDATE sites SET id = {NEW}")
    w.upgrade()
    w.write("DELETE FROM jobs")
    w.restore_or_fail(before, with_releases=[3])
    got = w.rows("SELECT * FROM jobs")
    finish(got == [["a", 1]], f"expected the job back, got {got}")
