"""A row's history no longer says that it may be a copy, once its table is rebuilt again."""

# H6. The control uses another passing name.

import sys

from harness import finish
from schemas_kit import workspace

JOBS = "(id INTEGER PRIMARY KEY, title)"
PASSING = "other_jobs" if "--control" in sys.argv else "new_jobs"

with workspace() as w:
    w.write(
        f"CREATE TABLE jobs{JOBS}",
        "INSERT INTO jobs VALUES (1, 'first')",
        "UPDATE jobs SET title = 'second'",
        "CREATE TABLE kept AS SELECT * FROM jobs",
        "DROP TABLE jobs",
        f"CREATE TABLE new_jobs{JOBS}",
        "INSERT INTO new_jobs SELECT * FROM kept",
        "DROP TABLE kept",
        "ALTER TABLE new_jobs RENAME TO jobs",
    )
    w.write(
        f"CREATE TABLE {PASSING}{JOBS}",
        f"INSERT INTO {PASSING} SELECT * FROM jobs",
        "DROP TABLE jobs",
        f"ALTER TABLE {PASSING} RENAME TO jobs",
    )
    said = " ".join(w.c.cli("db", "row", "acme", "jobs", 1).stdout.replace("─", "").split())
    finish("first" in said or "copy" in said, f"it said {said!r}")
