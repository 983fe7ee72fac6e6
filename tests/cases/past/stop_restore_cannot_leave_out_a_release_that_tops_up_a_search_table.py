"""`--without-release` is refused, if the release has an idle CREATE VIRTUAL TABLE IF NOT EXISTS and adds to that table."""

# C2, C5.

from harness import finish
from schemas_kit import workspace

JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title);"
SEARCH = "CREATE VIRTUAL TABLE IF NOT EXISTS search USING fts5(title);"

with workspace(JOBS + SEARCH) as w:
    w.write("INSERT INTO jobs VALUES (1, 'boiler')")
    then = w.moment()
    w.publish(f"DROP TABLE jobs; {JOBS} {SEARCH} INSERT INTO search SELECT title FROM jobs;")
    done = w.c.cli("db", "restore", "acme", then, "--without-release", 2)
    rows = w.rows("SELECT * FROM jobs")
    finish(rows == [[1, "boiler"]], f"expected the boiler, got {rows} and {done.stderr[-200:]!r}")
