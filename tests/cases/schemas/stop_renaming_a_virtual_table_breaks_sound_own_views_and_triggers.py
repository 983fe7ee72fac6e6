"""A release that renames an FTS5 table goes through, and leaves a sound own view and trigger broken: a table takes no more writes."""

# V3, V5. SQLite refuses this rename ("error in view … after rename"). In the control they name no hidden column `docs`.

import sqlite3
import sys

from harness import cluster, finish
from schemas_kit import Workspace

COLUMN = "body" if "--control" in sys.argv else "docs"
SCHEMA, RENAME = "CREATE VIRTUAL TABLE docs USING fts5(body);", "ALTER TABLE docs RENAME TO search"
OWN = [
    "CREATE TABLE banned(word)",
    f"CREATE VIEW pumps AS SELECT body FROM docs WHERE {COLUMN} MATCH 'pump'",
    f"CREATE TRIGGER ban AFTER INSERT ON banned BEGIN DELETE FROM docs WHERE {COLUMN} MATCH new.word; END",
]
try:
    sqlite3.connect(":memory:").executescript(";".join([SCHEMA, *OWN, RENAME]))
except sqlite3.Error as error:
    print(f"SQLite says: {error}")

with cluster("--lakes", 1) as c:
    w = Workspace(c, SCHEMA)
    w.write(*OWN, "INSERT INTO docs VALUES ('pump')")
    w.publish(RENAME, retire_before=2)
    if "could not upgrade" in str(w.attempt("SELECT count(*) FROM search", 2)):
        finish(True, "the upgrade was refused")
    got = [w.attempt("SELECT * FROM pumps"), w.attempt("INSERT INTO banned VALUES ('x')")]
    finish(got == [[["pump"]], []], f"the upgrade passed, and the view and the insert give {got}")
