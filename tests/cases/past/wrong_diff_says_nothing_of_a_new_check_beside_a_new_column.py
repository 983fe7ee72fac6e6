"""`db diff` names only the new column, across a rebuild that also gives an old one a CHECK."""

# H6.

from harness import finish
from schemas_kit import rebuild, workspace

with workspace() as w:
    w.write("CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost)")
    then = w.moment()
    again = rebuild("jobs", "(id INTEGER PRIMARY KEY, cost CHECK (cost > 0), note)", "id, cost")
    w.together(*again.splitlines())
    said = w.c.cli("db", "diff", "acme", then).stdout.strip()
    finish("another definition" in said, f"it said only {said!r}")
