"""`db diff` says that a table was dropped, and lists its rows twice, if it has an FTS5 part's name."""

# H6. FTS4 has no NAME_data, so that is the user's own table.

import sys

from harness import finish
from schemas_kit import workspace

TABLE = "notes_rows" if "--control" in sys.argv else "notes_data"

with workspace() as w:
    w.write(
        "CREATE VIRTUAL TABLE notes USING fts4(body, content='', matchinfo=fts3)",
        f"CREATE TABLE {TABLE}(id INTEGER PRIMARY KEY, body)",
    )
    then = w.moment()
    w.write(f"INSERT INTO {TABLE} VALUES (1, 'boiler')")
    said = " ".join(w.c.cli("db", "diff", "acme", then).stdout.replace("─", "").split())
    finish("dropped" not in said and said.count("boiler") == 1, f"it said {said!r}")
