"""An idle database can't upgrade, as a harmless retype is blamed for the orphans of the next release, which has keys off."""

# In the control that release changes the keys by more than their case.

import sys

from harness import finish
from schemas_kit import workspace

NEW = "id || '!'" if "--control" in sys.argv else "upper(id)"
FIRST = """CREATE TABLE sites(id TEXT COLLATE NOCASE PRIMARY KEY);
    CREATE TABLE jobs(site TEXT REFERENCES sites, n)"""
READ = "SELECT n FROM jobs"

with workspace(FIRST) as w:
    w.write("INSERT INTO sites VALUES ('a')", "INSERT INTO jobs VALUES ('a', 1)")
    w.publish("ALTER TABLE sites ALTER COLUMN id TO id TEXT")
    w.publish(f"PRAGMA foreign_keys = OFF; UPDATE sites SET id = {NEW}")
    got = w.attempt(READ, 3)
    finish(got == [[1]], f"expected the job under version 3, got {got}")
