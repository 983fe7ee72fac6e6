"""A restore of one table takes a site away, and an old client sees its jobs under the next site."""

# A release has dropped the column that refers to it. Only a restore that orphans a job is refused,
# and only while a version that has the column is live.

from harness import Failure, finish
from schemas_kit import workspace

SCHEMA = """CREATE TABLE sites(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE jobs(id INTEGER PRIMARY KEY, site INT REFERENCES sites);"""

with workspace(SCHEMA) as w:
    w.write("INSERT INTO sites VALUES (1, 'Mill')", "INSERT INTO jobs VALUES (1, 1)")
    before_dock = w.moment()
    w.write("INSERT INTO sites VALUES (2, 'Dock')", "INSERT INTO jobs VALUES (2, 2)")
    before_yard = w.moment()
    w.write("INSERT INTO sites VALUES (3, 'Yard')")
    w.publish("ALTER TABLE jobs DROP site; ALTER TABLE sites RENAME TO places;")
    w.upgrade()
    w.restore_or_fail(before_yard, table="places")
    try:
        w.restore(before_dock, table="places")
        finish(False, "expected a refusal to take away the site of job 2")
    except Failure as failure:
        if "in schema version 1, some rows of jobs" not in str(failure):
            finish(False, f"expected the refusal to name the version and the table, got {failure}")
    w.publish("SELECT 1;", retire_before=2)
    w.upgrade()
    w.restore_or_fail(before_dock, table="places")
    got = w.rows("SELECT name FROM places", 2)
    finish(got == [["Mill"]], f"expected only the first site, got {got}")
