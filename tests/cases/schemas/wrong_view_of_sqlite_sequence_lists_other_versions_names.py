"""After a release renames an AUTOINCREMENT table, a view of sqlite_sequence lists both names."""

# With --control the release adds a column instead.

from harness import finish
from schemas_kit import workspace
from truth_kit import CONTROL

SCHEMA = """CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT);
CREATE VIEW counters AS SELECT * FROM sqlite_sequence;"""

with workspace(SCHEMA) as w:
    w.publish("ALTER TABLE jobs ADD x;" if CONTROL else "ALTER TABLE jobs RENAME TO tasks;")
    w.write("INSERT INTO jobs DEFAULT VALUES", version=1)
    got = w.rows("SELECT * FROM counters", 1)
    finish(got == [["jobs", 1]], f"expected only the counter of jobs, got {got}")
