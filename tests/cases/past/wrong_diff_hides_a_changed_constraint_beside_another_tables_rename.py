"""`db diff` says nothing of a changed UNIQUE, if another table had a column renamed likewise."""

# H6. The control renames that column to something else.

import sys

from harness import finish
from schemas_kit import rebuild, workspace

JOBS = "(id INTEGER PRIMARY KEY, name, title, UNIQUE ({}))"

with workspace() as w:
    w.write("CREATE TABLE teams(name)", "CREATE TABLE jobs" + JOBS.format("name"))
    then = w.moment()
    w.write(f"ALTER TABLE teams RENAME name TO {'label' if '--control' in sys.argv else 'title'}")
    w.together(*rebuild("jobs", JOBS.format("title"), "id, name, title").splitlines())
    said = w.c.cli("db", "diff", "acme", then).stdout.strip()
    finish("jobs has another definition" in said, f"it said {said!r}")
