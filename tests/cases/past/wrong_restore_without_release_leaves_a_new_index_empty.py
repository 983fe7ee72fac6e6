"""--without-release brings a replaced column's values back, but not into the release's search index."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT, state TEXT);"

REPLACED = "" if CONTROL else "ALTER TABLE jobs DROP state; ALTER TABLE jobs ADD state TEXT;"
SEARCH = """
CREATE VIRTUAL TABLE search USING fts5(state, content=jobs, content_rowid=id);
INSERT INTO search(search) VALUES ('rebuild');
"""

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '7', 'open')")
    before = w.moment()
    w.publish(REPLACED + SEARCH)
    w.upgrade()
    w.restore(before, without_releases=[2])
    got = [w.rows("SELECT state FROM jobs"), w.rows("SELECT rowid FROM search('open')")]
    finish(got == [[["open"]], [[1]]], f"expected the job, and a search that finds it, got {got}")
