"""After `--without-release`, searches find nothing if the release made their index again as it was."""

# C2, C5. In the control the index's new definition differs.

import sys

from harness import cluster, finish, now

CONTROL = "--control" in sys.argv
INDEX = "CREATE VIRTUAL TABLE search USING fts5(title, content=jobs, content_rowid=id%s);"
RELEASE = f"""DROP TABLE search; ALTER TABLE jobs DROP COLUMN title; ALTER TABLE jobs ADD COLUMN title TEXT;
    {INDEX % (", prefix=2" if CONTROL else "")} INSERT INTO search(search) VALUES ('rebuild');"""

with cluster() as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT);" + INDEX % "")
    c.create("acme", "field")
    for sql in [
        "INSERT INTO jobs VALUES (1, 'boiler')",
        "INSERT INTO search(search) VALUES ('rebuild')",
    ]:
        c.rows("acme", sql)
    then = now()
    c.manage("PUT", "apps/field/versions/2", {"sql": RELEASE, "retire_before": 2})
    c.rows("acme", "SELECT 1")
    done = c.cli("db", "restore", "acme", then, "--without-release", 2)
    said = " ".join((done.stdout.strip() or done.stderr.strip().splitlines()[-1]).split())
    is_refused, rows = "CONFLICT" in said, c.rows("acme", "SELECT rowid FROM search('boiler')")
    finish(is_refused or rows == [[1]], f"got {rows}, and the restore said {said[:170]!r}")
