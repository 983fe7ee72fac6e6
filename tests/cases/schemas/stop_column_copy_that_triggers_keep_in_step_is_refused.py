"""A release that replaces a column, and passes older clients' writes on by triggers, is refused."""

import sys

from harness import Failure, finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);"

NEW = "cents" if CONTROL else "cost"
RELEASE = f"""
ALTER TABLE jobs RENAME cost TO cost_text;
ALTER TABLE jobs ADD {NEW} INTEGER;
UPDATE jobs SET {NEW} = cost_text * 100;
CREATE TRIGGER added AFTER INSERT ON jobs WHEN new.{NEW} IS NULL BEGIN
  UPDATE jobs SET {NEW} = new.cost_text * 100 WHERE id = new.id;
END;
CREATE TRIGGER changed AFTER UPDATE OF cost_text ON jobs BEGIN
  UPDATE jobs SET {NEW} = new.cost_text * 100 WHERE id = new.id;
END;
"""

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '7')")
    try:
        w.publish(RELEASE)
    except Failure as failure:
        finish(False, f"expected a release, got {str(failure)[:130]}")
    w.write("UPDATE jobs SET cost = '9'", "INSERT INTO jobs VALUES (2, '8')", version=1)
    got = w.rows(f"SELECT {NEW} FROM jobs", 2)
    finish(got == [[900], [800]], f"expected version 2 to see version 1's writes, got {got}")
