"""After a rebuild that copies back from a backup and keeps it, newer clients miss older ones' writes."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);"

RELEASE = f"""
CREATE TABLE jobs_backup AS SELECT * FROM jobs;
DROP TABLE jobs;
CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT CHECK (cost <> ''));
INSERT INTO jobs SELECT id, cost FROM jobs_backup;
{"DROP TABLE jobs_backup;" if CONTROL else ""}
"""

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '7')")
    w.publish_or_pass(RELEASE)
    w.write("INSERT INTO jobs VALUES (2, '8')", version=1)
    got = w.rows("SELECT id FROM jobs", 2)
    finish(got == [[1], [2]], f"expected version 2 to see both jobs, got {got}")
