"""In an export, a view that compares a retyped column through a subquery gives other rows."""

# C3. The column declares no type there, and SQLite follows no name through a subquery. That
# is done by the name alone, so not if another table has a column of that name.

from harness import finish
from schemas_kit import workspace

RELEASE = """
ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;
CREATE TABLE parts(cost TEXT);
CREATE VIEW dear AS SELECT id FROM (SELECT id, cost FROM jobs) WHERE cost > 10;
"""
READ = "SELECT id FROM dear"

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);") as w:
    w.write("INSERT INTO jobs VALUES (1, '7'), (2, '50')")
    w.publish(RELEASE)
    home, got = w.rows(READ, 2), w.exported(READ)
    finish(got == home, f"expected {home} as at the home, got {got} in the export")
