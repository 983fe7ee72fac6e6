"""A restore of one table is refused, as a retype would orphan a row of another table, which it doesn't bring back."""

import sys

from harness import finish
from schemas_kit import workspace

KEY = "'a'" if "--control" in sys.argv else "'007'"
FIRST = """CREATE TABLE sites(id TEXT PRIMARY KEY); CREATE TABLE jobs(site TEXT REFERENCES sites);
    CREATE TABLE notes(id INTEGER PRIMARY KEY, body)"""

with workspace(FIRST) as w:
    w.write(f"INSERT INTO sites VALUES ({KEY})", f"INSERT INTO jobs VALUES ({KEY})")
    w.write("INSERT INTO notes VALUES (1, 'keep')")
    before = w.moment()
    w.write("DELETE FROM notes", "DELETE FROM jobs")
    w.publish("ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES sites")
    w.upgrade()
    done = w.c.cli("db", "restore", "acme", before, "--table", "notes")
    got = w.rows("SELECT * FROM notes")
    finish(got == [[1, "keep"]], f"expected the note back, got {got}: {done.stderr}")
