"""A retype orphans a child after all, if its values were tidied and drizzle-kit later rebuilds some other table."""

# In the control the rebuild leaves foreign keys on.

import sys
import time

from harness import finish
from schemas_kit import rebuild, workspace

FIRST = """CREATE TABLE sites(id TEXT PRIMARY KEY); CREATE TABLE jobs(site TEXT REFERENCES sites);
    CREATE TABLE notes(id INTEGER PRIMARY KEY, body)"""
# The UPDATE is the manual's 3_tidy.sql.
RETYPE = """ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES sites;
    UPDATE jobs SET site = CAST(site AS INTEGER) WHERE typeof(site) = 'text'"""
OTHER = rebuild("notes", "(id INTEGER PRIMARY KEY, body NOT NULL)", "id, body")
if "--control" not in sys.argv:
    OTHER = f"PRAGMA foreign_keys=OFF;\n{OTHER}PRAGMA foreign_keys=ON;"

with workspace(FIRST) as w:
    w.write("INSERT INTO sites VALUES ('007')", "INSERT INTO jobs VALUES ('007')")
    w.publish(RETYPE)
    assert "CONFLICT" in w.attempt("SELECT 1 FROM jobs", 2)
    w.publish(OTHER)
    for _ in range(10):
        w.attempt("SELECT 1 FROM jobs", 3)
        time.sleep(0.5)
    orphans, jobs = w.rows("PRAGMA foreign_key_check", 1), w.rows("SELECT site FROM jobs", 1)
    finish(not orphans, f"expected no orphan, got {orphans}, and the jobs {jobs}")
