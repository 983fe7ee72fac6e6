"""An export is unsound, and can't be imported, if a retyped column's CHECK quotes numbers."""

import sys

from harness import finish
from schemas_kit import workspace

CONTROL = "--control" in sys.argv
JOBS = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT, state TEXT);"

ALLOWED = "(7, 10)" if CONTROL else "('7', '10')"

with workspace(JOBS) as w:
    w.write("INSERT INTO jobs VALUES (1, '7', '')")
    w.publish(f"ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER CHECK (cost IN {ALLOWED});")
    w.upgrade()
    verdict = w.exported("PRAGMA integrity_check")
    words = ["db", "create", "copy", "--region", w.c.region, "--app", "acme", "--from", w.export()]
    got = [verdict, w.c.cli(*words).returncode]
    finish(got == [[["ok"]], 0], f"expected a sound file that imports, got {got}")
