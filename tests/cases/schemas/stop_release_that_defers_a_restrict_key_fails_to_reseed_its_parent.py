"""A release that defers its keys and makes a lookup table again fails the upgrade under ON DELETE RESTRICT. SQLite takes it."""

# V3. In the control the key has no action.

import sqlite3
import sys

from harness import finish
from schemas_kit import workspace

ACTION = "" if "--control" in sys.argv else "ON DELETE RESTRICT"
FIRST = f"CREATE TABLE states(id INTEGER PRIMARY KEY); CREATE TABLE jobs(state REFERENCES states {ACTION});"
ROWS = ["INSERT INTO states VALUES (1);", "INSERT INTO jobs VALUES (1);"]
AGAIN = """BEGIN; PRAGMA defer_foreign_keys = ON; DROP TABLE states;
    CREATE TABLE states(id INTEGER PRIMARY KEY, name); INSERT INTO states VALUES (1, 'open'); COMMIT;"""
sqlite3.connect(":memory:").executescript(
    "PRAGMA foreign_keys = ON;" + FIRST + "".join(ROWS) + AGAIN
)

with workspace(FIRST) as w:
    w.write(*ROWS)
    w.publish(AGAIN)
    got = w.attempt("SELECT name FROM jobs JOIN states ON id = state", 2)
    finish(got == [["open"]], f"expected an open job, got {got}")
