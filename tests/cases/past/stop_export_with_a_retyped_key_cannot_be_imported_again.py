"""Once a key and its foreign key are retyped, --app finds orphans in the database's export."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
TABLES = """
CREATE TABLE sites(code TEXT PRIMARY KEY);
CREATE TABLE jobs(site TEXT REFERENCES sites);
"""
RETYPE = """
ALTER TABLE sites ALTER COLUMN code TO code INT PRIMARY KEY;
ALTER TABLE jobs ALTER COLUMN site TO site INT REFERENCES sites;
"""

with workspace(TABLES) as w:
    w.write("INSERT INTO sites VALUES ('7')", "INSERT INTO jobs VALUES ('7')")
    w.publish("SELECT 1;" if CONTROL else RETYPE)
    w.write("INSERT INTO jobs VALUES (7)", version=2)
    words = ["db", "create", "copy", "--region", w.c.region, "--app", "acme", "--from", w.export()]
    done = w.c.cli(*words)
    finish(done.returncode == 0, f"expected an import, got {done.stderr.strip()[-150:]}")
