"""An ALTER COLUMN orphans a child whose key is generated from the column that it retypes."""

import sys

from harness import finish
from schemas_kit import workspace

KEY = "'7'" if "--control" in sys.argv else "'007'"
FIRST = """CREATE TABLE sites(id TEXT PRIMARY KEY);
    CREATE TABLE jobs(raw TEXT, site TEXT AS (trim(raw)) STORED REFERENCES sites)"""

with workspace(FIRST) as w:
    w.write(f"INSERT INTO sites VALUES ({KEY})", f"INSERT INTO jobs VALUES ({KEY})")
    w.publish("ALTER TABLE jobs ALTER COLUMN raw TO raw INTEGER")
    w.attempt("SELECT 1 FROM jobs", 2)
    orphans = w.rows("PRAGMA foreign_key_check", 1)
    finish(not orphans, f"expected no orphan, got {orphans}")
