"""`SELECT *` of the feed is refused if a new column is spelled like its table, or like any word of the query."""

# H3. The manual says that `SELECT *` goes on. --control gives the new columns other names.

import sys

from harness import Failure, cluster, finish

NAMES = ["a", "b", "c"] if "--control" in sys.argv else ["notes", "order", "history"]

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE notes(id INTEGER PRIMARY KEY);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO notes VALUES (1)")
    wrong = []
    for version, name in enumerate(NAMES, 2):
        c.lake("field", "SELECT 1")
        since = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]
        c.publish("field", version, f'ALTER TABLE notes ADD COLUMN "{name}" INT DEFAULT 0;')
        c.rows("acme", f"INSERT INTO notes(id) VALUES ({version})")
        try:
            c.lake("field", f"SELECT * FROM history.notes WHERE _snapshot > {since} ORDER BY _lsn")
        except Failure as failure:
            wrong.append(f"{name}: {failure}")
    finish(not wrong, "\n".join(wrong) or "the feed goes on")
