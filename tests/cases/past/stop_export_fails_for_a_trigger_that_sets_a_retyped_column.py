"""No export works if a trigger assigns a retyped column after a CASE in the same SET."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT, state TEXT);"

STATE = "'open'" if CONTROL else "CASE WHEN new.state = 'void' THEN 'closed' ELSE 'open' END"
RELEASE = f"""
ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;
CREATE TRIGGER voided AFTER UPDATE OF state ON jobs BEGIN
  UPDATE jobs SET state = {STATE}, cost = 0 WHERE id = new.id;
END;
"""

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '7', 'open')")
    w.publish(RELEASE)
    w.upgrade()
    got = w.exported("SELECT id FROM jobs")
    finish(got == [[1]], f"expected an export with the job, got {str(got)[:150]}")
