"""After a rename, one row with no parent is stored if it is the missing parent of another.

SQLite counts violations, and lets the two cancel, in any insert of several rows or into a table with a
trigger. A renamed table with AUTOINCREMENT has a hidden trigger, which keeps its counters.
"""

from edge_kit import Stream
from harness import finish
from schemas_kit import workspace

with workspace("CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, up REFERENCES jobs);") as w:
    w.publish("ALTER TABLE jobs RENAME TO tasks;")
    Stream(w.c, w.name).must("PRAGMA foreign_keys = OFF", "INSERT INTO tasks VALUES (1, 2)")
    got = w.attempt("INSERT INTO tasks VALUES (2, 3)")
    finish("FOREIGN KEY" in str(got), f"the insert of an orphan got {got}")
