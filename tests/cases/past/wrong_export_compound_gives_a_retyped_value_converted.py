"""In an export, a view that compares a retyped column by UNION gives 7 where the home gives '007'."""

from harness import finish
from schemas_kit import workspace

RELEASE = """
ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;
CREATE VIEW costs AS SELECT cost FROM jobs UNION SELECT 50;
"""
READ = "SELECT * FROM costs"

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);") as w:
    w.write("INSERT INTO jobs VALUES (1, '007')")
    w.publish(RELEASE)
    home, got = w.rows(READ, 2), w.exported(READ)
    finish(got == home, f"expected {home} as at the home, got {got} in the export")
