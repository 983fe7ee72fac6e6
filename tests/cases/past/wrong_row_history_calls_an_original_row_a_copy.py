"""`db row` says that a row may be a copy, if two tables' rebuilds used one passing name."""

# H6. The control uses two passing names.

import sys

from harness import finish
from schemas_kit import workspace

with workspace() as w:
    for table in ["jobs", "visits"]:
        aside = f"{table}_old" if "--control" in sys.argv else "tmp"
        w.write(
            f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, title)",
            f"INSERT INTO {table} VALUES (1, 'first of {table}')",
            f"ALTER TABLE {table} RENAME TO {aside}",
            f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, title, note)",
            f"INSERT INTO {table}(id, title) SELECT id, title FROM {aside}",
            f"DROP TABLE {aside}",
        )
    said = " ".join(w.c.cli("db", "row", "acme", "visits", 1).stdout.replace("─", "").split())
    finish("first of visits" in said and "copy" not in said, f"it said {said!r}")
